# LOCK-18: in a long recovery, a persistent request failed at its grant

**Found by** a model-run tester.

**Symptom.** Once a recovery had lasted 7.5 s, 2 to 3% of the persistent requests that had waited for a healthy holder got `retryable` at
its release.

**Cause.** A grant that awaits the lock log counts as stalled after 0.5 s, and that time included the wait in the queue.

**Fix.** It counts from the grant. The bound of 8.5 s still counts from the call.

**Cost.** None.

**Test.** `tests/regression/locks/long_recovery_refuses_persistent_waiter.py`,
`TakeoverTest.RefusesNoFreshPersistentGrantDuringLongRecovery`.
