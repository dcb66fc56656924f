# DL-10: dense cycles lose more requests than necessary (partly fixed)

**Found by** an independent model's review of the manual and the journal. [Dense deadlocks](deadlock-dense.md) has the
observations.

**Cause.** The search for a request on all cycles of a component tested one candidate per traversal, and gave up at a step limit.
A large component then lost several requests, although one would have broken every cycle.

**Fix.** `CycleSearch::find_common_vertices` finds all such requests in linear time, so the limit is gone.

**Tests.** `FindsTheOnlyCommonRequestOfALargeComponent`. `CommonVerticesAreThoseWhoseRemovalLeavesNoCycle` compares the search
with brute force.

**Still open.** Without a common request, each victim of a round is needed, but another set can be smaller:
`deadlock/overlapping_cycles_lose_extra_request.py`. The smallest is a minimum feedback vertex set, which is NP-hard to find.
Exactly one victim per cycle is not always possible either: if each of three requests waits for the other two, two must end, and
those two form a cycle (`TakesTwoVictimsWhereNoSingleRequestBreaksEveryCycle`).
