# REC-43: a join that races the last leave gets no persistent locks (open)

Class 1. **Found by** an independent model's test of the fix of REC-37, in 2 of 11 runs over a range of delays.

**Cause,** by reading. `must_transfer_persistent_locks` is checked only before the state `leaving`. If a join then wins the swap, the leave is
repeated on the new record without that check.

**No fix was attempted.** The invariant is that a leave commits only on the record for which that check passed.
`Engine::leave` stops the engine before the swap, so a postponed leave could no longer send a snapshot.

**Test.** `tests/bugs/recovery/joiner_races_last_leave.py`, expected to fail.
