# API-52: a transaction without locks gets no grace period

Class 3, open. An independent model's test of the clients found it.

**Effect.** In a leave, `TXN.END` after the node's last `UNLOCK` gets `FENCED`. No lock is lost.

**Cause.** `LeaveSequence` counts locks, not transactions.

**Fix.** None has been attempted. Counting transactions would make each leave last its whole grace period beside an idle socket connection,
whose implicit transaction outlasts its `UNLOCK`.

**Test.** `tests/regression/api/leave_fences_transaction_without_locks.py`, which is expected to fail.
