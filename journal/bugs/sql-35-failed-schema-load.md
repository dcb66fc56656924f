# SQL-35: The transaction stayed open after an I/O error in a schema load

[Refusals](../sqlite-refusals.md) have replaced this repair, in whole or in part, and ended what it left open.

Found by an independent model's test of SQLite. The node had stopped, and the first statement after `BEGIN` failed with `SQLITE_IOERR`.
The manual says that the transaction has then ended. Later inserts succeeded, and were never committed.

**Cause.** SQLite ends a transaction only after the failure of a running statement. It loads a schema while it prepares one, and in `ATTACH`.

**Fix.** A shared file runs `ROLLBACK` when it fails the start of a schema load. SQLite itself rolls
back at the same depth when a later read of that load fails. After any other failure without a statement, the next statement fails, as in
[SQL-8](sql-8-failed-release.md). `LocalFileGuard` no longer fails the schema load of a local file, but the statement after it.

**Tests.** `test_failed_schema_load_ends_the_transaction`, `test_lost_locks_fail_a_statement_and_not_a_local_schema_load`,
`test_statement_after_a_failure_without_a_statement_ends_the_transaction`.

**Cost.** After a failed backup inside a transaction, one more transaction can fail.

**Rejected.** A rollback after every such failure. When a name is missing, SQLite checks the schema cookie and discards that error. The
program would see only "no such table", and commit the rest of its transaction statement by statement.

**Second round.** An independent model's review found that a rollback inside a schema load, also SQLite's own, keeps the other files' uncommitted
tables in the cached schemas. A `DELETE` then emptied another table. The failure now resets every schema
(`test_failed_schema_load_keeps_no_uncommitted_table`).
