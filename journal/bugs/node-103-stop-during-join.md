# NODE-103: a stop during the join got the healthy host rebooted

Found by a model-run test of 0.5.0. A cancelled or timed-out `open` stopped the engine at once, although the record might list the node. The members took that for a crash, and ran its fence agent.

Such an `open` now runs the engine's leave, which already had a phase for a join in progress. The node has had no client, so it needs no grace period.

Cost: if the disk stops answering just after the join was proposed, the failed `open` returns up to three suspicion timeouts later.

Test: `node/stop_during_join_reboots_host.py`.
