# API-11: a down-conversion overtook a write after a cancel

**Found by** an independent model's test of the library.

**Symptom.** After `cancel_requests` of 20,000 requests, two confirmed increments left a counter at 1.

**Cause.** The cancel of a large transaction is lazy, and the write barrier skipped a lock that still had a request.

**Fix.** Releases, ends, conversions and confirmations pass one check, `defer_behind_writes`. It depends only on the
modes and on earlier deferred conversions.

**Test.** `tests/regression/api/down_conversion_overtakes_write_after_cancel.py`.

**Cost.** None.
