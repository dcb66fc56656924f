# NODE-2: a join timeout discards a required wait

**Found by:** independent models' tests of the core, recovery and operations.

**Symptom:** A node never joined if a lease, a backoff or a fence agent took more than 30 s.

**Cause:** Each attempt ended at `join_timeout`, and the next one started the wait again.

**Fix:** The join policy sums the finite waits that it has imposed, each kind once, and the timeout is extended by that
sum.

**Test:** The scripts of NODE-2 in `tests/regression`.

**Cost:** `Node::open` can take longer than `join_timeout`.

**Rejected:** Always adding the wait for a heartbeat. A node that an operator keeps out then timed out late.
