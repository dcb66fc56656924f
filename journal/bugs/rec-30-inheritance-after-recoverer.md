# REC-30: an orphan appears beside a failed recoverer's retained lock

**Found by** an independent model's test of the core.

**Symptom.** A handler held a plain PW beside a retained persistent EX, and its node failed. The EX became an orphan at once. A client
adopted it before the repair was finished, or the next handler's adoption got `conflict`.

**Cause.** An inheritance waits for conflicting adopted locks, but a recoverer knows only its own.

**Fix.** It also waits until the handler has completed the recovery of each earlier recoverer that has failed.
The record names only the latest one, so each member remembers the others.
[REC-29](rec-29-orphan-bypasses-retention.md) keeps clients out independently.

**Test.** `tests/regression/recovery/inheritance_ignores_retained_adoption.py`. `NextRecovererInheritsWithoutItsHandler` expected
the early inheritance, and now expects the wait.

**Cost.** After a recoverer's failure, persistent locks stay retained for one more recovery.

**Since the lock log.** The orphan gets its guard at once, and the log records the member whose handler has adopted a lock beside it.
Only that member's failure retains the orphan again. See [prepared-locks.md](../prepared-locks.md).
