# SQL-190: a statement that had returned `SQLITE_BUSY` disabled the check of page 1

**Found by** a model-run tester of the clients. It is a remainder of [SQL-110](sql-110-stale-first-page.md) and [SQL-112](sql-112-own-trace-callback.md).

**Symptom.** A C program kept a busy `BEGIN IMMEDIATE` without a reset. After its node's restart it read an old `user_version` and an old view, and a confirmed `DROP TABLE IF EXISTS` left the table.

**Cause.** SQLite shows such a statement as running and without a row, exactly like one that executes. So each later statement looked nested, or looked like transaction control, and both were exempt.

**Fix.** The trace callback judges the statement that it is given, and knows a nested one by its text. The progress handler, which is given none, omits the check only if every candidate is transaction control, or for the reason of [SQL-192](sql-192-nested-interrupt-hides-rollback.md).
The handler of a disabled connection has the same rule. Recording which statements were refused was rejected, since a file of another VFS can refuse one unnoticed.

**Cost.** A nested read is now checked if its outer one was not traced, as with the program's own trace callback. Once the locks are lost, such a program must reset its busy statement before `ROLLBACK` works.

**Test.** `tests/regression/sqlite/busy_statement_disables_cache_check.py`.
