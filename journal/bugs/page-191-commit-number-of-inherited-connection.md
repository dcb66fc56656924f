# PAGE-191: a commit number does not cover a lock on an inherited connection (open)

**Found by** a model-run tester, as a remainder of [PAGE-190](page-190-commit-number-of-other-session-kind.md). 0.5.0 has it.

**Cause.** The node knows a connection's process from the time of its `connect`. After a `fork`, or behind a proxy, another process holds the lock and issues the number.

**Left to try.** `SO_PASSCRED` gives the sender of each command, which covers a fork but no proxy. `COMMITNUMBER.ISSUE` on the connection itself is not affected.

**Test.** `tests/regression/pages/commit_number_skips_inherited_connection.py`, expected to fail.
