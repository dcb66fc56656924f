# LOCK-15: in a drain, a slow demoted node delays conversions of names that it does not lock (open)

Found by a model-run test of 0.5.0. By reading, `HandoverSender` seals one batch for all owners, and transfers nothing until all have answered. No fix was attempted. Left to try: separate rounds for the resources with a lock of a demoted node.

Test: `locks/slow_node_delays_handover_batch.py`, expected to fail.
