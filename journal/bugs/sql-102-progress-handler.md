# SQL-102: a program's progress handler enabled a disabled connection

**Found by** a model-run tester.

**Symptom.** With a cursor open, the connection returned stale rows.

**Cause.** Only the extension's progress handler stopped cached reads, and a connection has one handler.

**Fix.** `xFetch` refuses them, which no handler replaces. See `journal/sqlite-cached-reads.md`.

**Test.** `tests/regression/sqlite/progress_handler_enables_connection.py`, and `tests/test_sqlite_open_cursors.py`.

**Cost.** That of SQL-101.
