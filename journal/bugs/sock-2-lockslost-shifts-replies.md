# SOCK-2: lockslost shifts replies

Found by a model-run tester. `LOCKSLOST` followed the array of an unrelated `EXEC`, so a later try-lock seemed granted.

Cause: The second run of `EXEC`, which has no reply, was compared like any command, and all `EXEC`s have the same bytes.

Fix: `LockLosses` and `SESSION.BEGIN` replace `RepeatGuard`. [session-scopes.md](../session-scopes.md) has the design and its cost. `EXEC` itself is never refused.

Tests: `tests/regression/clients/unread_exec_shifts_other_connection.py` and `tests/test_socket_reconnections.py`.
