# REC-2: a node that leaves during a recovery is not fenced

**Found by:** an independent model's test of recovery and orphans.

**Symptom:** After SIGTERM no fence agent ran, and the handler's replay overwrote a committed write.

**Cause:** The leave counted only the node's own locks.

**Fix:** A running recovery counts as a write lock: the node waits out its lease, and its departure needs a fence and a
recovery.

**Test:** `tests/regression/recovery/leaving_recoverer_is_not_fenced.py`, `NodeThatLeavesDuringRecoveryNeedsRecovery`.

**Cost:** Such a leave takes up to one lease period more, and causes one more `recovery_requested`.
