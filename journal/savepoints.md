# Savepoints

## Problem

A statement that fails must release the locks that it took, and keep the earlier ones.

| Option | Result |
|---|---|
| A savepoint number in each lock record | Rejected. Every lock pays, and a raised mode needs a stack of prior modes. |
| A log in the engine | Rejected. The engine does not see fast locks, and each savepoint would be a call to its thread. |
| A log beside the transaction's handle (chosen) | A savepoint is an append. Without one, a request pays one branch. |

The client library and the socket server share `SavepointLog`. A rollback is ordinary releases and down-conversions, so value blocks and
pending disk writes need no rules of their own. Its time is linear in the requests that it undoes.

An explicit `convert` is not undone. It may have lowered the mode, and raising it again could wait or deadlock.
