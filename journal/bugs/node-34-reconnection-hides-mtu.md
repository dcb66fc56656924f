# NODE-34: reconnections hide a host that drops large packets

**Found by** a model's review of the first fix of [NODE-31](node-31-slow-link.md), which caused it. No release had it.

**Symptom.** One node of three stopped receiving large packets inside a segment. Both healthy nodes were evicted in three of four runs.

**Cause.** Each reconnection, whose packets are small, counted as activity.

**Fix.** Only bytes of a segment count.

**Test.** `tests/regression/node/wrong_mtu_inside_segment.py`.

**Cost.** None.
