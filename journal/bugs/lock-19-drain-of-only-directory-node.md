# LOCK-19: `drain` of the only directory node blocked every name during a recovery

Found by a model-run test of the fix of LOCK-5; 0.5.0 has it too. `must_keep_shards` exempts the only directory node, which suits `undrain`: no shard can move. `drain` shared that exemption,
but it promotes a demoted member in that case, so all shards moved and froze.

Now `drain` of any directory node waits for the recovery. Test: `locks/drain_of_only_directory_node_freezes_names.py`.
