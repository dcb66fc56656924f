# NODE-50: steps that grew with the locks of one name or one prepare (fixed in part)

**Found by** a model-run tester, and measured by [the sweep](../limits-sweep.md).

**Symptom.** With a million locks on one name, or a series of prepares of 50,000 locks, single steps got healthy nodes demoted.

| Step | Cause | Fix |
|---|---|---|
| The first blocking notices | One request visited every holder. | A scan with a cursor, within the iteration's `WorkBudget`. A holder that is granted later has a higher scan number, and is skipped. |
| The end of a takeover | It sorted the queue, and listed each request for its report. | A request goes to its position on arrival, through an index of every 16th. A cursor reports them. |
| The same with ranges, and the release of a lock that many ranges await | Each request was woken and examined. | Lists of watchers move as a whole, and an examination counts in its slice. |
| A witness's records of one name | They ended, or became locks, together. | They do so within the budget, and the others still restrict the resource. |
| A prepare, its refusal, and its end | Each was one step on the owner, and one on the keeper. | Slices on both, behind a reserved request number. |

**Rejected.** A scan of the master's whole pool needs no cursor, but delays the notices of 10,000 holders by the time for all locks. Notices only for requests that are still queued would leave out
a try-lock's, and a writer with a short timeout would never reach the last holders.

**Cost.** Beyond 8,192 holders, notices can follow their request's refusal or end. An up-conversion that a program starts during its own prepare of over 1,024 locks can now cancel that prepare, where it was refused before.
Range waiters are granted in slices of 128.

**What remains** is in the sweep's entry.

**Tests.** `StepWorkTest`, `SlicedPrepareTest`, `SlicedNoticeTest` and `RestoredQueueTest`.

The remainder is listed as NODE-166, with an expected failure in `tests/regression/node/large_shapes_demote_nodes.py`.
