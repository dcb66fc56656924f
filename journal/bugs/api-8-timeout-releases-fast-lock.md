# API-8: a timeout released a lock that was already held

**Found by** an independent model's review of the design.

**Symptom.** `request_at_least` timed out in a lease lapse, and another node got EX.

**Cause.** The queue recorded a reused fast-path lock as a new one.

**Fix.** `RequestSubmitter` makes the one record of each request, for the blocking and the asynchronous calls.

**Test.** `tests/regression/api/request_at_least_releases_held_fast_lock.py`.

**Cost.** None.
