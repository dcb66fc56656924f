# DL-10: one of several overlapping cycles loses two requests

**Found by** an independent model's review of the manual and the journal. [Dense deadlocks](../deadlock-dense.md) has the
observations.

**Causes.** The search for a request on all cycles of a component gave up at a step limit. And without such a request, each victim
had a cycle of its own, but another cycle could contain two. If A, B and C form a ring, and A and B each form a pair with a further
request, the victims were A and B.

**Fix.** `CycleSearch::find_common_vertices` finds all common requests in linear time. For other components of up to 64 requests,
`select_one_victim_per_cycle` lists the cycles that contain no smaller one, and searches for victims of which each has exactly one.
Victims that already have that property stay.

**Tests.** `FindsTheOnlyCommonRequestOfALargeComponent`, `TakesExactlyOneVictimFromEachOverlappingCycle` and
`deadlock/overlapping_cycles_lose_extra_request.py`. `CommonVerticesAreThoseWhoseRemovalLeavesNoCycle` and
`EachChordlessCycleHasOneVictimIfAnySetOfVictimsPermitsThat` compare the searches with brute force.

**A wrong test.** That script expected the fewest victims: both writers of what is now `--readers`. They form a cycle, which would
have lost two requests. It now expects one victim on each cycle, as the requirements do.

**Cost.** At most 256 steps for each request of such a component. One victim per cycle can mean more victims in total.

[DL-16](dl-16-no-exact-victims.md) is what remains.
