# OPS-13: `--timeout` did not apply to the disk

**Found** by an independent model's test of the operator tools. `evict --timeout 10000` failed after 500 ms of silence.

**Cause.** The commands used a node's connection timeout, which is half the suspicion timeout.

**Fix.** They wait for `--timeout`, divided among the addresses of the disk's host. A retry was rejected: a repeated
swap cannot tell its own change from another's.

**Test.** `tests/regression/operations/evict_ignores_timeout.py`.
