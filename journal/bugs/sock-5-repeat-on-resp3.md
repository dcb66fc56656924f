# SOCK-5: repeat on resp3

Found by a model-run tester. A repeated `LEASE` on RESP3 succeeded while another node held the lock.

Cause: Unread RESP3 output was taken for a push.

Fix: `LockLosses` and `SESSION.BEGIN` replace `RepeatGuard`. [session-scopes.md](../session-scopes.md) has the design and its cost.

Tests: `tests/regression/clients/resp3_repeat_hides_lost_locks.py` and `tests/test_socket_reconnections.py`.
