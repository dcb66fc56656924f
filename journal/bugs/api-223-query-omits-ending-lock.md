# API-223: a query listed no holder while a large transaction became an orphan

**Found by** a model-run tester. Slicing the end of a prepared transaction caused it. 0.5.0 has it for an orphaning end without a prepare.

**Symptom.** A session prepared 30,000 locks and disconnected. Some queries of their names returned an empty list. Exclusion held.

**Cause.** The owner omitted each lock of an ended transaction, also one that a later slice would make an orphan. The origin's 16 repetitions ended before that slice.

**Fix.** While a transaction is being orphaned, an answer that has a lock of an ended transaction becomes a deferred task. Those run only after the orphaning.

**Cost.** Such a query waits for the whole end. Before protocol version 9, [API-104](api-104-query-omits-orphaned-lock.md) can still omit the lock.

**Test.** `SlicedOrphaningTest.QueryListsLockWhoseEndAwaitsItsSlice`.
