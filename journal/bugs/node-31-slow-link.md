# NODE-31: one slow link gets healthy nodes evicted

**Found by** an independent model's test of the core.

**Symptom.** One node's round trip to its peers rose to 0.35 to 0.7 s. A node was evicted for a partition, often a healthy peer.

**Cause.** Spurious retransmission timeouts left congestion windows of 1 to 5 packets. The delay also started a link probe of 9 KiB every 250 ms.
Each took several round trips, the heartbeats waited behind it, and only a whole segment counted as activity.

**Fix.** Part of a segment counts as activity. That lasts for five suspicion timeouts of backlog,
so a link that never drains is judged as before. A slow handshake does not replace a connection that has delivered bytes meanwhile.

**Failed attempt.** Counting only reads that completed no segment left a gap of three round trips around a reconnection. One run of 11 failed.

**Review.** The first fix counted the steps of a reconnection inside a segment as activity. Models' tests showed that this hid a host that
drops large packets, and that a reconnection between two segments still evicted at a round trip of 0.6 s.

**Tests.** `tests/regression/node/slow_link_evicts_healthy_node.py`.

**Still open.** With the final change, 12 trials on real TCP at 0.5 to 0.7 s evicted nobody. That script still failed in one of three runs on a
contended host, perhaps through [NODE-33](node-33-probes-saturate-link.md). So it is expected to fail.

**Cost.** A link that delivers less than 16 KiB/s is evicted up to 5 s later.
