# WAIT-10: short delays of a member add up to a long wait (open)

**Found by** the fix of [WAIT-4](wait-4-starved-member.md), of which this is the rest.

**Cause.** A delay below 100 ms counts as no failure, but each queued request of that node adds one to the waits behind it.

**Test.** `waits/starved_node_exceeds_bound.py --no-demotion --short-pauses`.

**No threshold fixes it.** Some queue is long enough for any threshold, and a low one would end waits for healthy holders on every busy host.
The audit's waits of 10.1 and 14.8 s were not reproduced.

**The simulator has no such check.** One that required an outcome within 10 s of continuous faults passed 5,000 seeds, and failed 5 of 600
extended ones. Those requests waited directly for a running member's lock or orphan, which is permitted during a recovery in which no request fails.
The check needs a workload whose holders finish at once.
