# API-4: a down-conversion returned `ok` and had no effect

**Found by** an independent model's test of the library.

**Symptom.** Of two down-conversions in a pause of the node, the second never took effect.

**Cause.** The resumed engine kept the first one pending for the lease or for disk writes, and refused the second.
Nobody read that refusal.

**Fix.** The dispatcher refuses no down-conversion. It first completes the lock's earlier one. If that waits for writes,
the new conversion waits behind it in the write barrier.

**Test.** `tests/regression/api/abandoned_down_conversion_is_dropped.py`, `tests/regression/api/lost_down_conversion.py`,
`tests/regression/api/down_conversion_lost_in_node_pause.py`.

**Cost.** None.

**Rejected.** Replacing the deferred conversion by the later one: continuous writes could then delay the first without a
bound.
