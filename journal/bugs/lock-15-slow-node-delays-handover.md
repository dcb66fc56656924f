# LOCK-15: in a drain, a slow demoted node delayed conversions of names that it does not lock

**Found by** a model-run test of 0.5.0.

**Cause.** A round transfers nothing until all its owners have answered. Once a late reply had prolonged the timeout of the rounds, the other resources of a round stayed suspended for the slow node's round trip.

**Fix.** A round has either only resources with a lock of a demoted node that needed over 25 ms for its latest round, or none. The other kind is left unsealed for the next round.
Separating every demoted owner was rejected: a drained node that is fast would then share the slow node's rounds.

**Cost.** Up to twice as many rounds while such a node has locks. Two slow demoted nodes still delay each other's names.

**Tests.** `SlowLinkHandoverTest.SlowDemotedOwnerDelaysNoOtherName`, and `locks/slow_node_delays_handover_batch.py`.
