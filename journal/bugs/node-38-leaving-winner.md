# NODE-38: a leaving member blocks the decision of a partition

Class 2, never released. **Found by** an independent model's test of the fix of [REC-44](rec-44-leaving-member-evicts-last-peer.md), which caused it.

**Symptom.** All links of three nodes failed while node 0 left with a grace period of 30 s. Nobody was evicted for that long.

**Cause.** Every member took node 0 for the winner, which had to evict nobody.

**Fix.** If persistent locks exist and the winning group has only leaving members, the others decide among themselves.

**Test.** `LeavingMemberDelaysNoPartitionDecision`.

**Cost.** That group is evicted although it is larger or has the lowest ID, so its running transactions get `fenced`.
