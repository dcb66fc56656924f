# SOCK-1: refused multi runs its block

Found by a model-run tester. After `LOCKSLOST` for `MULTI`, the block's commands ran singly, and overwrote a confirmed write.

Cause: `RepeatGuard` refused one command, and kept no state.

Fix: `LockLosses` and `SESSION.BEGIN` replace `RepeatGuard`. [session-scopes.md](../session-scopes.md) has the design and its cost. A refusal while a block is queued aborts it.

Tests: `tests/regression/clients/refused_multi_runs_its_block.py` and `tests/test_socket_reconnections.py`.
