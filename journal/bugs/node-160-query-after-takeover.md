# NODE-160: a query after a takeover evicted the owner of many delegated locks

**Found by** [the sweep](../limits-sweep.md), which a model ran.

**Symptom.** A node held a million locks under one delegation, and their master crashed. The next query of that name took steps of 0.3 s until the owner was evicted.

**Cause.** The restoration entered each lock in the set of splits in flight, although it sent no split, and only the next epoch removed them. The owner then searched that set for each of the query's 4,000 parts.

**Fix.** Only a split that is sent enters the set, and only the first part searches it.

**Cost.** None.

**Test.** `StepWorkTest.QueryAfterTakeoverVisitsEachLockOnce`.
