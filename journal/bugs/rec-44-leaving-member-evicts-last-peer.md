# REC-44: a leaving member evicts the only other one

Class 1. **Found by** an independent model's test of the core, in 3 of 3 runs.

**Symptom.** Node 0 of two got `SIGTERM` while their link failed for 2 s, or node 1 was paused. It evicted node 1 and left, and all persistent locks ended.

**Cause.** The eviction policy ignored an announced leave.

**Fix.** A member that knows persistent locks and has announced its leave evicts no set of members that includes every one that has those
locks and is not leaving, unless they have crashed. It leaves instead, so the fault may last any time. It still evicts a joiner, for which its leave would wait.

**Rejected.** A wait for the evicted node's rejoin covers only short faults, and delays the stop of a cluster.

**Review.** It caused [NODE-38](node-38-leaving-winner.md). Since that fix, it loses such a partition.

**Limit.** A leave that begins after the eviction was decided is the stop of the last member.

**Tests.** `tests/regression/recovery/leaving_node_evicts_last_peer.py`, `LeavingMemberKeepsLastPausedPeer` and `LeavingMemberKeepsLastUnreachablePeer`.

**Cost.** Such an eviction is postponed until the leave, by `leave_grace_period_ms` and a lease. Requests that need the silent member wait meanwhile.
