# WAIT-1: short timeouts defeated the 10 s bound

**Found by** an independent model's test of deadlocks and waits.

**Symptom.** In a long recovery, requests waited 24 s behind transactions that each timed out on a retained lock.

**Cause.** The stall notice ends every wait of 8.5 s, but it was sent only after one of a list of known wait sources had
refused a request. The list cannot be complete, since a healthy holder can depend on a failure through disk writes or
application code.

**Fix.** One rule: once a failure has lasted 7.5 s, every request ends at an age of 8.5 s. A member that has a silent
peer or misses its renewals sends the notice unconditionally. If only a rebuild remains, a member sends it once one of
its requests has ended with `timeout`, `cancelled`, `conflict` or `retryable`.

**Test.** `tests/regression/waits/short_timeouts_exceed_bound.py`.

**Cost.** During a failure of over 7.5 s, a request that has waited 8.5 s for an unaffected holder also gets
`retryable`.
