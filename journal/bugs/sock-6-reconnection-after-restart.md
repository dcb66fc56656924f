# SOCK-6: reconnection after restart

Found by a model-run tester. After a node's restart, redis-py and redis-rb continued without their locks, and sold a seat twice.

Cause: A new run knew nothing of the earlier one's clients.

Fix: `LockLosses` and `SESSION.BEGIN` replace `RepeatGuard`. [session-scopes.md](../session-scopes.md) has the design and its cost.

Tests: `tests/regression/clients/redis_client_continues_after_restart.py` and `tests/test_socket_reconnections.py`.
