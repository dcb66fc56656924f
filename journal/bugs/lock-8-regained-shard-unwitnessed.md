# LOCK-8: after a cancelled drain, no witness knew a node's assigned names

Found by a model-run test of 0.5.0. A pause long after an `undrain` gave two EX holders, who both wrote.

While a node retires, the directory entry of an assigned name is its bound, so a synchronization with a new witness omits the name. After the `undrain` the node owns the shard, and
the entry is void. The witness was the same node as before, so nothing was sent again.

**Invariant:** what a witness must know depends on two things in the view: who the witness is, and whether the master owns the shard. `WitnessLink::update_witnesses` now
follows both. A gained shard is reset at its witness and sent again, whatever event caused the gain. The reset also ends records of assignments that the retiring node had given up.

A lost shard needs no reset: the witness then has more than it needs, and a reset would leave every drain without a witness for a while.

Cost: after a cancelled drain, a second failure freezes the regained shards until the background work has sent their records, as after a promotion.

Tests: `CancelledDrainTest.WitnessKnowsAssignedNameOfRegainedShard`, `locks/undrain_leaves_assigned_name_unwitnessed.py`, and `WitnessChecker` in every seed.
