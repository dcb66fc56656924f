# SQL-45: ROLLBACK failed after an interrupted integrity check

[Refusals](../sqlite-refusals.md) have replaced this repair, in whole or in part, and ended what it left open.

Found by failing each read of many statements in turn, for [SQL-42](sql-42-discarded-statistics-error.md). A transaction wrote to an FTS5 table, its node stopped, and
`PRAGMA integrity_check` was [interrupted](sql-32-integrity-check.md). So was every later statement, until the connection was closed.

**Cause.** An interrupt lasts while any statement is active. In SQLite 3.40, FTS5 keeps a blob handle open until the transaction ends.

**Fix.** Beside an open blob handle, the pragma or its first lock copies the database, as `serialize()` does. A failure there is `SQLITE_IOERR`, and the check reads only the copy.

**Test.** `test_failed_integrity_check_after_an_fts5_write_ends_the_transaction`.

**Cost.** Such a check needs the database's size in `TMPDIR`.
