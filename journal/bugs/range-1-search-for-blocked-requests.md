# RANGE-1: any crash evicted the master of many range waiters

**Found by** a model-run tester.

**Symptom.** With 1,000 `fail_if_retained` range waiters, or 1,500 conversions, the failure of an unrelated node evicted up to three healthy
nodes.

**Cause.** For each request, `RetainedLockService` searched all requests ahead of it, and all ahead of those. That is cubic.

**Fix.** `LockQueues::find_blocked_requests` makes one pass in the order of service, with interval trees of only the blocked requests. It
ends after the holders if none awaits a recovery. A scan or a batch of new requests calls it once for each resource.

**Cost.** During a recovery, each batch of conversions or `fail_if_retained` requests visits the holders of its name, as for plain locks. If
the name has a retained lock, it also visits the requests, in O(n log n) and one step.

**Test.** `tests/regression/ranges/range_waiters_evict_master_in_recovery.py`, `RangeWorkTest.OnePassFindsAllBlockedRequests`, and the model
of `RangeQueuesTest`.
