# API-47: large query replies stall the other socket clients

Class 2, open. An independent model's test of the core found it.

**Effect.** Beside 2,000 `LOCK.QUERY` commands for a table with 5,000 holders, an unrelated `TIMEOUT 100` returned after 9 to 14 s. One `ORPHAN.LIST` of a million orphans delays it by over 1 s.

**Cause.** The server's one thread copies and formats each whole list when its event arrives, and dispatches a batch of events without a time limit.

**Fix.** None has been attempted. The lists need slices, one list at a time: a slice for each of 2,000 connections would still take about a second per turn.

**Test.** `tests/regression/api/query_replies_stall_socket.py`, which is expected to fail.
