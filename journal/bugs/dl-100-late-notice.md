# DL-100: one request that closes two cycles gets a second victim

Found by a model-run test of 0.5.0, without a fault. A holder is in the graph only once its node has processed the blocking notice. A round between two notices of one request sees one cycle, and cancels its cheapest request.
The next round sees the other cycle, and may cancel the closing request, which was on the first cycle too.

**Fix:** the victim is the request that was queued last, if several holders blocked it. It lies on every cycle that it has closed, so the choice is right for any subset of the notices, whatever their delays.
Only a lower victim cost, and the order of two conversions on one resource, precede that rule. The master marks such a request in `Queued`, and each reported wait has its time. Both fields need protocol version 9.

| Option | Verdict |
|---|---|
| Spare the survivors of a broken cycle | Not alone. With thousands of holders it cancels them all in place of one DDL request. It was added later, for the cases that this rule leaves. |
| Wait until the request is some milliseconds old | No. That is a guess about the links, and fails for a paused member. |
| A barrier from each member to each master before a cancel | Not built. It is exact only while all members answer, and costs a round for each such deadlock, to which throughput under thrashing is inversely proportional. |
| Prefer the closing request whenever it waits for a shared mode | No. A large transaction would lose to a small one over any row with a single reader. |
| The same, only with several blockers or a delegation | Chosen |

**Cost:** such a request now loses even if it has closed only one cycle and has the most locks. DDL that must win raises its victim cost. `Queued` grows by 1 byte, and a reported wait by 9.

**The remainders** were a cycle that a silent node hides, two requests that are queued within a link's delay, and a component in which no request lies on all cycles.
[Sparing the survivors](../deadlock-survivors.md) now covers those. That entry proves that no resolver covers every case, and [DL-140](dl-140-late-cycle-of-survivors.md) is what one still could.
Before `upgrade finalize` neither rule applies, since a 0.5.0 member reports no times.

| Trials with two victims on one cycle | Before | After |
|---|--:|--:|
| 5,000 other holders | 11 of 30 | 0 of 30 |
| The second holder's node pauses | 10 of 10 | 0 of 10 |

Tests: `DeadlockEngineTest.TakesOneVictimFromCyclesWhoseNoticesArriveSeparately`, `SecondVictimTest`, `deadlock/late_notice_causes_second_victim.py`, and the planted bug `deadlocks/closing-request-is-not-preferred`.
