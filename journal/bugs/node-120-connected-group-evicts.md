# NODE-120: after a rejecting outage, a group whose links had stayed up evicted the others

Found by a model-run test of the fix of NODE-101; 0.5.0 has it too. That fix took a message from any third member as proof that this node's network had worked. One intact link within a rack satisfied it,
although the third member had lost the disk too. The majority rule ignored the outage altogether.

**Invariant:** a refusal that began before this node's own lapse ended shows no crash while the member is within the shared outage. `has_crashed` checks that first, for both of its rules.

The first attempt still failed 4 of 32 seeds of the new unit test: the reply to a read can arrive before the first renewal, which was the only place that recorded the lapse. Now a read records it too.
The second failed 1 seed: a message of the member cleared the mark, and an older refusal arrived after it. Now the mark lasts for the incarnation, and counts only within a shared outage.

Rejected: keep the quick eviction if only one member refuses. A rack of one node is then evicted.

Cost: a node that crashes during an outage of the disk is evicted for its silence, after `suspicion_timeout_ms`, and no longer as soon as the disk returns.

Tests: `FailureDetectionTest.ConnectedGroupThatRegainsDiskBehindRefusalsEvictsNobody`, and `node/healed_partial_rejection_evicts.py`.
