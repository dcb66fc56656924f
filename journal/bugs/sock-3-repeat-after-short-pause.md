# SOCK-3: repeat after short pause

Found by a model-run tester. After a pause of 0.35 s, a repeated command ran without its locks.

Cause: A stall counted only from 500 ms.

Fix: `LockLosses` and `SESSION.BEGIN` replace `RepeatGuard`. [session-scopes.md](../session-scopes.md) has the design and its cost.

Tests: `tests/regression/clients/repeat_after_short_pause_hides_lost_locks.py` and `tests/test_socket_reconnections.py`.
