# REC-23: beside a joiner, a leave waits for a paused member

**Found by** a model's review of the fixes to recovery.

**Symptom.** With `suspicion_timeout_ms` at 30,000, one member paused and one joining, a third member did not exit within 12 s of `SIGTERM`.

**Cause.** A leave waited until every member had the persistent locks, and a joiner needs those of the paused member. One
remaining member that has them suffices, but two leaving members must not rely on each other.

**Fix.** A leaving member announces that in its heartbeat slot. It may go once a read that follows that write shows a running
member with all persistent locks and no such announcement.

**Test.** `tests/regression/recovery/paused_member_blocks_joiner.py --leave`, `LeaveReliesOnlyOnMemberThatRemains`.

**Cost.** One byte at the end of the heartbeat slot. If all members with those locks leave at once, they still wait for the joiner.
