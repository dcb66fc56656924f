# DL-12: a thrashing period refused waiters that block nobody

**Found by** an independent model's test of deadlocks and waits.

**Symptom.** Up to 20 of 20 waiting transactions got `retryable`, because a request for one of their rows had timed out
earlier.

**Cause.** A lock counted as blocking from its first notice until its release, since no message retracts a notice.

**Fix.** A notice counts for 100 ms. For an older one, `Admission` asks the master whether a request still waits, and
refuses only after a reply.

**Test.** `tests/regression/deadlock/thrashing_refuses_unchained_waiters.py` and `RefusesNoTransactionWhoseWaiterHasTimedOut`.

**Cost.** During a period, up to 40 messages a second for each waiting transaction with an old notice, and one round
trip before its refusal. A transaction whose waiter left less than 100 ms ago can still be refused.

**Rejected.** Retracting notices: each timed-out request for a hot table would send two more notices for each holder,
also outside a period.
