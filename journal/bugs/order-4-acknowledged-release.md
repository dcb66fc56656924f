# ORDER-4: a try-lock conflicted with an acknowledged release

**Found by** an independent model's test. A partitioned master acknowledged the release of its own lock, and its witness then
retained that lock.

**Cause.** Grants to the master's own node waited for the witness, but acknowledgements did not.

**Fix.** The acknowledgement waits until the witness has erased its record.

**Tests.** `order/acknowledged_release_not_visible.py`, `ReleaseVisibilityTest`.

**Cost.** An acknowledged release on the node's own master takes a round trip.

## Releases that no master saw

**Cause.** A release under a delegation or a prefetch is acknowledged locally, and the master retains that grant if the node then
fails. A demoted master's witness records also outlive a release that its successor has acknowledged. The retention is needed, since
the node may have written under the lock. But `conflict` claims that the lock was held.

**Fix.** Such a retained lock is marked as an upper bound, also in the record for the next witness. A try-lock that only upper
bounds block gets `retryable`. One with `fail_if_retained` still gets `conflict`, which reports the retention.

**Tests.** Four more cases of `ReleaseVisibilityTest`. The simulator and the audit no longer permit these conflicts. Seeds 6886
and 16014 then showed that the first fix had left out the try-lock that a timeout of 0 makes.

**Cost.** One byte in a refusal. A try-lock also gets `retryable` if the failed node did hold such a lock.
