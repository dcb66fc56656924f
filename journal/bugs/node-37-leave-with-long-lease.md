# NODE-37: a leave with a long lease exceeds the 10 s bound (open)

Class 2. **Found by** an independent model's test of the core.

**Symptom.** With a lease of 15 s, a request waits 16 to 18 s for a client that a leave has stopped.

**Cause,** by reading. `StallMonitor` does not count the phase `awaiting_lease_expiry` of a leave as a failure.

**No fix was attempted.** The leaving node would have to send stall notices in that phase.

**Test.** `tests/regression/node/leave_with_long_lease_exceeds_bound.py`, expected to fail.
