# SOCK-12: manual misdates restart

Found by a model-run tester, in the unreleased fix of SOCK-6. A process that started after its node, but before the join, got `LOCKSLOST`, although the manual exempted it.

Cause: the manual was wrong. Until the join, an earlier run of the node may still serve that process, so the node cannot exempt it.

Fix: the manual names the time at which the node begins to serve its socket. The behaviour stays: such a process sends `SESSION.BEGIN`.

Test: `test_successor_is_refused_after_a_restart` in `tests/test_socket_reconnections.py`.
