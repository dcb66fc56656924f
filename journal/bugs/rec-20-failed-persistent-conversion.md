# REC-20: a failed conversion makes a plain lock retained

**Found by:** an independent model's test of the core.

**Symptom:** After a refused conversion with `persistent`, a dead node's plain PR blocked EX until the recovery.

**Cause:** The master set its flag at the request, and nothing cleared it.

**Fix:** Each update states whether the lock is persistent, and such a refusal is followed by an update.

**Test:** `tests/regression/recovery/failed_conversion_retains_read_lock.py`, `FailedConversionLeavesNoPersistentLockAtMaster`.

**Cost:** One byte in each update.
