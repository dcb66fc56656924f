# SOCK-11: lockslost splits block

Found by a model-run tester, in the unreleased fix of SOCK-1. Another connection of the process closed while a block waited. Its first write landed, its second got `LOCKSLOST`, and its `UNLOCKALL` published half of a transfer.

Cause: every command was checked, also inside a transaction that had begun before the loss.

Fix: a connection with a lock or a running block is not refused. A refused `UNLOCKALL` now ends its scope too. Cost: [the proof](../session-scopes.md) needs a library that closes a connection before it replaces it.

Tests: `tests/regression/clients/lockslost_splits_running_block.py` and `tests/test_socket_reconnections.py`.
