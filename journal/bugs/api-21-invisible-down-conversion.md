# API-21: an acknowledged down-conversion succeeded before it was visible

**Found by** an independent model's test of the known issues.

**Symptom.** It returned `ok` at its timeout, and a later try-lock got `conflict`. `default_lock_timeout_ms` had the
same effect on a call without a timeout.

**Cause.** Every other status promises the old mode, which is gone.

**Fix.** The new status `unacknowledged` says that the mode is lowered and may not be visible. Its event is `granted`.
An acknowledged rollback reports `retryable`, as a release does. Down-conversions have no default timeout.

**Test.** `tests/regression/api/invisible_down_conversion.py`, `tests/regression/api/default_timeout_ends_acknowledgement.py`.

**Cost.** A caller of an acknowledged down-conversion must handle one more status.

**Rejected.** Waiting beyond the timeout: the 10 s bound would need the same status.
