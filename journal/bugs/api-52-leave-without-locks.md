# API-52: a transaction without locks gets no grace period

Class 3. An independent model's test of the clients found it.

**Effect.** In a leave, `TXN.END` after the node's last `UNLOCK` gets `FENCED`. No lock is lost.

**Cause.** `LeaveSequence` counts locks, not transactions.

**Fix.** It counts both. So a leave lasts its whole grace period, 1 s by default, beside an idle socket connection whose implicit transaction outlasts its `UNLOCK`.
That cost had prevented the fix, but the node cannot tell such a connection from one that is about to lock again.

**Test.** `tests/regression/api/leave_fences_transaction_without_locks.py`.
