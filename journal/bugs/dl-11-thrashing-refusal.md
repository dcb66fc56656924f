# DL-11: a thrashing period ends deadlocks with `retryable` (open)

**Found by** an independent model's review of the manual and the journal. In `deadlock/thrashing_refuses_closed_cycle.py`, a cycle of 40
lost all its requests, 39 of them to `retryable`.

**Cause.** `Admission` refused chained transactions every millisecond from local state, which does not show cycles.

**Attempt, in commit 33ce3fdc.** During a period, each round with all members tells the nodes which of their requests are on no cycle, and only those are
refused. The rest of a victim's cycle is a chain until the rollback, so the round marks those requests, and they stay queued.

**Tests.** That script passed with it.

**Failed attempts.** Refusals that stop as soon as the chained transactions are few no longer drain the queues of hot rows. Refusing
requests just before they are queued did not help, nor did a higher threshold. These are the refusals in the third second of
`RecoversWithZipfRowsAndDoesNotRelapse`, which runs seed 1 and permits 16:

| Variant | Seeds from 1 on |
|---|---|
| Before the fix | 0, 16, 40, 0, 16, 8, 24, 0 |
| Refusals also on arrival | 26, 105, 111, 18 |
| Refusals last 20 ms more | 59, 95, 84, 77 |
| 250 ms (chosen; measured on a prototype) | 2, 0, 31, 12, 7, 0, 0, 153 |
| 500 ms | 0, 1, 43, 0, 0, 0, 0, 163 |

**Cost.** Nothing is refused while a member is silent. `thrashing` on three nodes and four CPUs, with 20,000 sessions and 15,000 rows,
in thousands and two runs each:

| Case | Commits before | After | Refusals before | After |
|---|---|---|---|---|
| 7 s at 112,000 requests/s, with a pause of 0.7 s | 239, 239 | 221, 225 | 21, 21 | 40, 36 |
| 5 s at 900,000 | 1,389, 1,373 | 690, 1,063 | 111, 127 | 323, 436 |

**Reverted.** It slowed the recovery from thrashing. It also cannot refuse requests on cycles of conversions, so it may stall a hot train as
[the attempt for DL-14](dl-14-conversion-thrashing.md) did. That was not measured, and such a stall is worse than this bug.

**It was also incomplete,** by reading the code. A cycle that closes between a round's reports and its notices can lose requests that were chained
before. And a round traces only some cycles of a dense component, so the survivors of the others can be refused later.
