# REC-3: a repair under adopted locks ends with its process

**Found by:** an independent model's test of the documented limits.

**Symptom:** An attached handler adopted a lock, completed the recovery, and died. A reader got the unrepaired data.

**Cause:** The adopted locks ended like any lock of a dead process, and no recovery remained.

**Fix:** The node stops as fenced if a process ends while it holds an adopted write lock that preceded a
`complete_recovery()`. Its locks are then retained, and its own recovery finds the repair, as after the death of an
embedded handler.

**Test:** `tests/regression/recovery/adopted_lock_lost.py`, `UnfinishedRepairIsRetainedAsLockOfItsNode`.

**Cost:** The node's other sessions get `fenced`.

**Rejected:** Deferring the completion until the adopted locks end. The handler has recorded the repair under its own
node's incarnation, so a repeated recovery of the failed one would find nothing.
