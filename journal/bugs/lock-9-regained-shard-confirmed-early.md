# LOCK-9: after a cancelled drain, a node confirmed a shard in which it had lost locks

Found by a model-run test of 0.5.0. After the node's crash, its EX locks were granted before its recovery.

A node restores its locks on its own shards' names before it confirms them, and finds those through its directory entries. The entries of a retiring node
are at the temporary owner. The fix is that of [LOCK-8](lock-8-regained-shard-unwitnessed.md): a gained shard is incomplete until all lost locks are restored and its records are sent.

Tests: `CancelledDrainTest.WitnessTrustsNoRegainedShardWithLostLock`, `locks/undrain_confirms_unrestored_lock.py`, and `WitnessChecker` in every seed.
