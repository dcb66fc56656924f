# NODE-37: a leave with a long lease exceeds the 10 s bound

Class 2. **Found by** an independent model's test of the core.

**Symptom.** With a lease of 15 s, a request waits 16 to 18 s for a client that a leave has stopped.

**Cause,** by reading. `StallMonitor` does not count the phase `awaiting_lease_expiry` of a leave as a failure.

**Fix.** From 7.5 s after the stop of its clients, the leaving node sends stall notices.

**Test.** `tests/regression/node/leave_with_long_lease_exceeds_bound.py`.
