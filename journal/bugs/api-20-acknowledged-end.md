# API-20: an acknowledged end behind a write was not visible

**Found by** an independent model's check of recorded histories.

**Symptom.** A later try-lock got `conflict`.

**Cause.** A deferred end cancels its pending requests at once. Their releases were not part of the acknowledgement,
which began later.

**Fix.** The transaction's acknowledgement begins with those cancels. The release of a lock that was never granted is
not deferred.

**Test.** `tests/regression/api/acknowledged_end_not_visible.py`.

**Cost.** One more message for each new lock that a deferred end cancels.
