# REC-65: the simulator refused a successor's adoption in the original mode

Simulator seed 5020275108 of 0.5.0 reported it, and a model-run tester suspected the check.

A handler adopted a failed node's persistent EX, lowered it to PW, and orphaned it. Before the recovery ended, its successor adopted the lock in EX.

**Cause.** The check. The failed node's EX was retained throughout, and a handler may replace a retained lock in a higher mode. The model allowed that only if a holder's node had departed.

**Fix.** It also allows it for the orphan of an earlier handler, until the cluster is next stable, which needs every recovery to have ended. On the source of 0.5.0, the seed fails before that change and passes after it. The engine is unchanged.

**Test.** `RetainedAdoptionTest.TakesOverLoweredOrphanOfEarlierHandlerInOriginalMode`, and for the end of the allowance `HistoryTest.AllowsHigherModeForOrphanOfHandlerOnlyUntilRecoveryEnds`.
