# NODE-35: a node that pauses during a disk outage is evicted (open)

Class 2. **Found by** an independent model's test of the fix of NODE-32, in 4 of 6 runs with `lease_period_ms = 5000`. 0.3.1 has it too.

**Symptom.** The node is evicted for a partition within 0.15 s of the disk's return.

**Probable cause,** by reading. The demotion's `install_view` plans evictions before the next read of the heartbeats. **No fix was attempted.**

**Test.** `tests/bugs/recovery/paused_node_evicted_after_outage.py`, expected to fail.
