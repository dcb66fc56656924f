# PREP-24: a lock that was adopted by itself lowers ahead of the log

A model-run tester found it. It is what remains of [PREP-9](prep-9-outdated-prepared-lock.md), for a lock that `adopt_orphan` has taken from a prepared transaction.

**Cause.** The lock stays prepared in the log, but its new holder asks only its own handle whether it is.

**Fix.** The claim says that the lock is prepared, and the holder then withholds its down-conversion and its release.

**Cost.** As PREP-9. It needs protocol version 9.

**Tests.** `PersistentIdentityTest.PreparedLockThatIsAdoptedByItselfChangesAfterLog`, `tests/regression/prepared/adopted_lock_lowers_ahead_of_log.py`.
