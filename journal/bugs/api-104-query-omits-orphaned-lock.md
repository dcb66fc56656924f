# API-104: query omits orphaned lock

A model-run tester found it. `LOCK.QUERY` listed no lock while a persistent one was orphaned or adopted.

**Cause.** The owner that the master named had released it, and the new owner was not asked.

**Fix.** An owner reports that a listed persistent lock has ended, and the origin repeats the round, up to 16 times, since ordinary releases look the same. The old and the new lock can still both be listed.

**Cost.** Needs protocol version 9.

**Tests.** `PersistentIdentityTest.QueryListsLockThatIsOrphanedMeanwhile`, `tests/regression/prepared/query_omits_orphaned_lock.py`.
