# API-18: a second rollback left the mode raised

**Found by** an independent model's test of earlier leads.

**Symptom.** In a disk outage it returned `ok`, and the lock stayed in CW.

**Cause.** The dispatcher refused a conversion while an earlier one waited for writes.

**Fix.** [The conversion waits behind the earlier one](api-4-lost-down-conversion.md).

**Test.** `tests/regression/api/rollback_keeps_raised_mode.py`.

**Cost.** None.
