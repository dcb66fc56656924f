# WAIT-7: a long renewal interval hid a failure

**Found by** an independent model's test of the core.

**Symptom.** With `renewal_interval_ms = 10000`, a request waited 17 s after `evict`.

**Cause.** A node notices an eviction or a disk failure only through a renewal, and the 7.5 s of
[WAIT-1](wait-1-short-timeouts.md) began only then.

**Fix.** The engine limits the interval to 500 ms. Configurations with a higher value stay valid.

**Test.** `tests/regression/waits/long_renewal_exceeds_bound.py`.

**Cost.** At least two heartbeat writes a second for each node.
