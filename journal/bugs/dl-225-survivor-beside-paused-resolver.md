# DL-225: while a former resolver is paused, an earlier survivor is spared on each new cycle

**Found by** a model-run tester. The fix of DL-107 caused it, and no release has it. It is open.

**Symptom.** Two transactions deadlocked, and then the resolver paused. The victim raised its cost above the other's, and still lost each repetition until the eviction.

**Cause.** A cancel of the earlier term can arrive until every member is in the new one. Until then, `WaitReporter::append_wait` reports the current time as the survival time, so every cycle counts as old.

**Proposed fix.** End a request's survival time once the nodes of its confirmed component are in the term. Undoing the rule would bring back the second victims of DL-100 and DL-107, which is worse than a costlier victim.

**Test.** `SecondVictimTest.NewCycleTakesTheCheapestRequestWhileFormerResolverIsPaused`, which expects the bug.
