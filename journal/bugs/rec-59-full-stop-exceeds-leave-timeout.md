# REC-59: a full stop exceeds the timeout of a leave

Class 2, never released. **Found by** an independent model's test of the fix of [REC-43](rec-43-join-races-last-leave.md), which caused it.

**Symptom.** With one orphan and a disk round trip of 50 ms, 6 to 12 of 24 simultaneous leaves were not recorded.

**Cause.** One swap wins per round trip, and there were twice as many within the same 3 s.

**Fix.** For a member that blocks joins, each new record restarts the timeout, which is meant for a silent disk.

**Test.** `NewRecordRestartsTimeoutOfJoinBlock`.

**Cost.** Such a stop takes two disk round trips per node.
