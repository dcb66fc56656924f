# DL-224: the survivors of a long cycle were spared on a new cycle

**Found by** a model-run tester. The fix of DL-107 caused it, and no release has it.

**Symptom.** The victim of a ring of 1,500 transactions raised its cost and repeated its request. It was the victim again, although another transaction was cheaper.

**Cause.** One search for each survivor exceeded the limit of a million steps, after which every survivor is spared.

**Fix.** One linear search first checks whether a component has any cycle of survivors and of requests that precede its latest survival time. Without one, no request in it is spared.

**What remains.** A component that has such a cycle too can still reach the limit, which docs/internals/deadlocks.md now states.

**Test.** `VictimRulesTest.TakesCheapestSurvivorOfLongCycleThatClosesAgain`.
