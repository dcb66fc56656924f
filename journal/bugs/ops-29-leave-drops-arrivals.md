# OPS-29: `bench` dropped the waiting transactions of a leaving node

**Found by.** `test_blocking_sessions_move_to_the_survivors[socket]` on a host with CPU steal: 1,512 of 2,500 transactions committed.
In a reproduction, nearly all of the others were in no count of the report.

**Cause.** A slow recovery left many arrivals waiting for a free session. At its `leave`, the node's generator discarded them.

**Fix.** A leaving node keeps its sessions for the transactions that arrived before the leave. Those that it cannot run in 5 s count as unfinished.

**Test.** `OpenLoopTest.LeavingNodeStartsTransactionsThatHaveArrived`.
