# NODE-35: a node that pauses during a disk outage is evicted

Class 2. **Found by** an independent model's test of the fix of NODE-32, in 4 of 6 runs with `lease_period_ms = 5000`. 0.3.1 has it too.

**Symptom.** The node is evicted for a partition within 0.15 s of the disk's return.

**Cause.** The fix of NODE-32 acted only at the first read after the outage. A demotion's `install_view` could plan evictions before that read,
from slots that were younger than the lease but showed the paused node as running.

**Fix.** No partition is decided while the time since the newest read can hide a pause.

**Test.** `tests/regression/node/paused_node_evicted_after_outage.py`.

**Cost.** None with the default lease, which is shorter than that time.
