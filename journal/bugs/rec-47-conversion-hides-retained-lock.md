# REC-47: a later conversion makes `fail_if_retained` wait (open)

Class 3. **Found by** an independent model's test of the core.

**Symptom.** The request gets `retryable` after 6 to 7 s instead of `conflict` at once.

**Cause,** by reading. `Master::record_wait` registers only the new request for a check, not the waiters that a conversion overtakes.

**No fix was attempted.** It must check those in slices, without delaying the replication of retained locks, which waits for such work.

**Test.** `tests/regression/recovery/conversion_hides_retained_lock.py`, expected to fail.
