# API-3: a conversion was granted after its lock had failed

**Found by** an independent model's check of recorded histories.

**Symptom.** A new lock ended with `timeout` in a pause, and its conversion then reported `granted`.

**Cause.** The conversion was accepted while the client could still undo the grant of the lock.

**Fix.** [The invariant of pending requests](api-1-stale-mode.md) refuses that conversion.

**Test.** `tests/regression/api/grant_after_failed_lock.py`.

**Cost.** That of API-1.
