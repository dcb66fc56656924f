# NODE-101: the end of a rejecting firewall's outage evicted running nodes

Found by a model-run test of 0.5.0. A refusal stays on record until the peer's next message, and links reconnect one after another. So the first nodes that reconnected formed a majority, and took their old refusals for a crash of the others.
A node that regained the disk first also took all the stopped heartbeats for crashes.

**Invariant:** a refusal shows a crash only if this node's own network worked meanwhile. The evidence for that is a message from a third member, over a link that has not been refused since.
A member that was already refusing when this node regained the disk gets the 7 s of a shared outage (NODE-120 removed an exception from that).

Cost: if every other member really crashes during an outage of the disk, the survivor of three or more evicts them 7 s after the disk's return, and no longer at once.

Tests: `FailureDetectionTest.FirstLinksThatReturnAfterRefusalsEvictNobody`, `FirstNodeThatRegainsDiskBehindRefusalsEvictsNobody`, and `node/healed_rejecting_outage_evicts.py`.
