# The audit dated a fence by a later stall

A fault of the checker. **Found by** a model's repeated runs of the short audit on saturated CPUs.

**Symptom.** `no_unexplained_exit` reported a fence 29 s after a partition. The client had recorded it during the partition.

**Cause.** Every record advanced the end of the latest incarnation. The socket client also records stalls while it waits for its node to rejoin.
A later fault could likewise have excused a fence that had no cause.

**Fix.** The `fenced` or `left` record fixes the end.

**Test.** `test_stall_after_a_fence_does_not_change_its_time`. Both cases failed before.

**Cost.** None. The product is unchanged.
