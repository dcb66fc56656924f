# REC-43: a join that races the last leave gets no persistent locks

Class 1. **Found by** an independent model's test of the fix of REC-37, in 2 of 11 runs over a range of delays.

**Symptom.** An orphan ended, although `interlock events` showed a member at all times.

**Cause.** `must_transfer_persistent_locks` was checked only before the state `leaving`. If a join then won the swap, the leave was
repeated on the new record without that check.

**Fix.** The invariant is that no join commits between that check and the leave. A member that knows a persistent lock first sets
`MemberEntry::blocks_joins`, while its engine still runs, and repeats the check on the record that shows it. So a join either precedes
the flag and gets the locks, or follows the leave and starts a new cluster. If the second check fails, the flag is cleared, since the leave may
wait for a rejoin. A joiner ignores the flag of a member whose heartbeat has stopped for three suspicion timeouts, which is a failure.

**Rejected.** Postponing the leave inside the state `leaving` needs a stopped engine that still sends snapshots, answers barriers and evicts.
Setting the flag before the first check would block the rejoin that the check waits for.

**Tests.** `tests/regression/recovery/joiner_races_last_leave.py`, and `JoinPrecedesTransferOrFollowsLeave` and the two tests after it in `SelfFenceTest`.

**Cost.** One optional byte per member in the record. With persistent locks, a leave takes two swaps, and joins wait for the second.
