# SOCK-4: second repeat

Found by a model-run tester. A library's second repeat ran without its locks.

Cause: The first repeat consumed the record, although its connection had closed.

Fix: `LockLosses` and `SESSION.BEGIN` replace `RepeatGuard`. [session-scopes.md](../session-scopes.md) has the design and its cost.

Tests: `tests/regression/clients/second_repeat_hides_lost_locks.py` and `tests/test_socket_reconnections.py`.
