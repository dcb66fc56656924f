# LOCK-5: `drain`, `undrain` and `unquiesce` blocked unused names during a recovery

Found by a model-run test of 0.5.0. A shard that moves during a recovery has no witness records at its new owner, so all its names are frozen. A join, a promotion, a leave and `quiesce` avoided that. These three did not.

**Rule:** `must_keep_shards` forbids an operator's change to move shards while a departure needs recovery, unless no other directory node is left.

- `undrain` and `unquiesce` take effect, but the node stays or becomes demoted with the cause `pending_takeover`. That is the state of a node that joins during a recovery, so the members promote it afterwards, and the record needs no new field.
- `drain` waits up to its `--timeout` for the recovery, and then refuses. That holds for the only directory node too (LOCK-19).

Rejected: demote at once in place of a drain. That freezes the shards if the retained locks are not replicated yet, which the command cannot see. A stored intent to drain would need a field that 0.5.0 does not respect.

Cost: `drain` can exit with 1 during a long recovery. The commands of 0.5.0 still move shards, so the simulator keeps doing that too.

Tests: `locks/operator_command_freezes_names_in_recovery.py` and `locks/drain_of_only_directory_node_freezes_names.py`.
