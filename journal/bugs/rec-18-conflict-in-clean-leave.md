# REC-18: `FAILRETAINED` conflicts during a clean leave

**Found by** an independent model's check of recorded histories.

**Symptom.** Requests for free names got `CONFLICT` while a node without write locks left.

**Cause.** The master took every expired departure for one that awaits a recovery.

**Fix.** Only a departure with `needs_recovery` counts, both for frozen resources and for known holders.

**Test.** `tests/regression/recovery/conflict_in_clean_leave.py`.

**Cost.** None.
