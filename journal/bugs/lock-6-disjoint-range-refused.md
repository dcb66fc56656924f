# LOCK-6, on the same name: a long recovery refused waiters for disjoint ranges

**Found by** a model-run tester.

**Symptom.** Once a recovery had lasted 7.5 s, a waiter behind a healthy holder got `retryable` after 0.3 s if its name had any retained
range.

**Cause.** `RetainedLocks::refuse_stalled_requests` decided for the whole resource.

**Fix.** On a resource with ranges that is not frozen, it refuses only the requests that conflict with an unreachable holder or a witness
record, or are behind such a request. It uses the pass of [RANGE-1](range-1-search-for-blocked-requests.md).

**Cost.** That pass runs four times a second during a lasting failure, for each name with ranges and requests.

**Test.** `tests/regression/locks/range_waiter_refused_in_long_recovery.py --same-name`,
`RangeLockTest.LongRecoveryRefusesOnlyRequestsThatWaitForIt`.
