# ORDER-4: a try-lock conflicted with an acknowledged release

**Found by** an independent model's test. A partitioned master acknowledged the release of its own lock, and its witness then
retained that lock.

**Cause.** Grants to the master's own node waited for the witness, but acknowledgements did not.

**Fix.** The acknowledgement waits until the witness has erased its record.

**Tests.** `core/acknowledged_release_not_visible.py`, `ReleaseVisibilityTest`.

**Cost.** An acknowledged release on the node's own master takes a round trip.

**Still open,** by reading the code: a release under a delegation or a prefetch is acknowledged locally, and the master retains
that grant if the node then fails. Answering such a try-lock with `retryable` has not been tried.
