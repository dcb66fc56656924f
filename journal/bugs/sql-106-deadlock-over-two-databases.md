# SQL-106: a deadlock over two shared databases was never detected

**Found by** a model-run tester.

**Symptom.** Both commits waited for all of `busy_timeout`.

**Cause.** Each database of a connection had a transaction ID of its own.

**Fix.** They join one. The victim's commit rolls back with `SQLITE_IOERR_BLOCKED`, since after `SQLITE_BUSY` it would
keep its locks. A transaction that began with `BEGIN IMMEDIATE` still gets `SQLITE_BUSY`.

**Test.** `tests/regression/sqlite/deadlock_over_two_databases.py`.

**Cost.** The default mode can report that code.
