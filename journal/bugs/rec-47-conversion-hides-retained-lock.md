# REC-47: a later conversion made `fail_if_retained` wait

Class 3. **Found by** an independent model's test of the core.

**Symptom.** The request got `retryable` after 6 to 7 s instead of `conflict` at once.

**Cause.** `Master::record_wait` registered only the new request for a check, not the waiters that a conversion goes ahead of.

**Fix.** During a departure it also registers each conversion that waits. If that is the first on its resource that a retained lock blocks, the waiters of that resource are
checked. A new scan of all requests was rejected: conversions would keep it running, and the replication of retained locks waits for it.

**Test.** `conversion_hides_retained_lock.py`.

**Cost.** During a departure, one pass over the holders of a resource for each batch of its queued conversions.
