# SOCK-7: lockslost denies write

Found by a model-run tester. `LOCKSLOST` said "has not run" of a write that had landed, and a retry applied it twice.

Cause: The message described the repeat, and not its first attempt.

Fix: the message and the manual say that earlier commands, and this one, may have taken effect. No cost.

Tests: `tests/regression/clients/lockslost_denies_completed_write.py` and `tests/test_socket_reconnections.py`.
