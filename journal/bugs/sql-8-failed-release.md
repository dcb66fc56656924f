# SQL-8: The transaction stayed open after a failed RELEASE

[Refusals](../sqlite-refusals.md) have replaced this repair, in whole or in part, and ended what it left open.

Found by an independent model's test of SQLite. After `SQLITE_IOERR` from the outermost `RELEASE`, inserts succeeded and were
never committed.

**Cause.** SQLite rolls back, but switches autocommit mode off again.

**Fix.** The next statement outside autocommit mode fails with `SQLITE_IOERR`, for which SQLite ends the transaction.

**Tests.** SQL-8 in `tests/regression`, `test_statement_after_a_failed_release_ends_the_transaction`.

**Cost.** A program that rolls back and at once begins a deferred transaction repeats that one too.

**Notes.** That `ROLLBACK` makes no VFS call. A rollback hook would replace the program's own, and would miss `ROLLBACK TO`
with `RELEASE`. [SQL-36](sql-36-release-beside-local-file.md) covers local files.
