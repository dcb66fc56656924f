# DL-103: a paused node without locks hid a cycle

Found by a model-run test of 0.5.0, with a long suspicion timeout. Each complete round cleared a member's "the cluster has waits", and only that round's later queries set it again, which the paused member delayed. A new edge on a node without waits then requested no round.

The flag is now cleared only by a round that no unfinished one precedes.

Test: `deadlock/paused_node_hides_unrelated_cycle.py`.
