# REC-22: an adopted lock makes unrelated waits fail

**Found by** a model's review of the fixes to recovery.

**Symptom.** While a handler held an adopted lock in conflict with a persistent one, unrelated requests got `retryable`
after 8.5 s.

**Cause.** The inheritance waits for that lock's release. `StallMonitor` counted that wait as a lasting failure.

**Fix.** Among responsive members, an inheritance that has ended no entry for 2 s causes no stall notice. The rebuild
still stays open until the release, and requests for the retained name itself still get `retryable`.

**Test.** `tests/regression/recovery/adopted_lock_prolongs_rebuild.py`.

**Cost.** An indirect wait for the adopted lock has no bound, as for any healthy holder.
