# NODE-31: one slow link gets healthy nodes evicted

**Found by** an independent model's test of the core.

**Symptom.** One node's round trip to its peers rose to 0.35 to 0.7 s. A node was evicted for a partition, often a healthy peer.

**Cause.** Spurious retransmission timeouts left congestion windows of 1 to 5 packets. The delay also started a link probe of 9 KiB every 250 ms.
Each took several round trips, the heartbeats waited behind it, and only a whole segment counted as activity.

**Fix.** Part of a segment counts as activity, and so do the steps of a reconnection that interrupts it. That lasts for five suspicion timeouts,
so a link that completes no segment is still broken.

**Failed attempt.** Counting only reads that completed no segment left a gap of three round trips around a reconnection. One run of 11 failed.

**Limit.** A reconnection that begins between two segments can still silence a link for two round trips.

**Tests.** `tests/bugs/recovery/slow_link_evicts_healthy_node.py`.

**Cost.** A link that delivers less than 16 KiB/s is evicted later, or only demoted.
