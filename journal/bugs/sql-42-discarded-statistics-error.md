# SQL-42: A transaction was rolled back without any error

[Refusals](../sqlite-refusals.md) have replaced this repair, in whole or in part, and ended what it left open.

Found by following up two seeds of `scripts/check-sqlite random-sql`. The node stopped inside a transaction on an analyzed database.
`ALTER TABLE` and Python's `commit()` then succeeded, and nothing was stored.

**Cause.** A schema load reads `sqlite_stat1` in a nested statement. An I/O error there ends the whole transaction, and SQLite discards that error.

**Fix.** Such a read fails with `SQLITE_ABORT`, which ends only the nested statement. The file stays aborted, so its next read or its commit
reports the cause.

**Test.** `test_failed_load_of_statistics_fails_the_commit`.

**Second round.** An independent model's review found the same in `PRAGMA table_list`, which discards the error of an FTS5 table's first query.
To find the rest, each disk read and page lock of 167 statements was failed in turn, in SQLite 3.40 and 3.54. They covered every pragma, `ALTER TABLE`,
FTS3 to FTS5, R*Tree and `dbstat`. `ALTER TABLE` also lost the code when it resolved a view. So did [R*Tree](sql-43-rtree-statistics.md) and
[FTS4](sql-44-fts-integrity-check.md). A later review added the integrity check of SQLite 3.54, which repeats a failed prepare.

**Invariant.** A failure that SQLite discards ends no transaction, unless the outer statement fails too. `Connection::is_discarding_errors` recognizes those
callers, for a shared file, its journal, a guarded local file and a pending failure. `sqlite3_next_stmt` lists a statement while it is being prepared,
so an attached file sees `table_list` too.

After `SQLITE_ABORT`, `table_list` shows 0 columns for the table. A writer's commit then fails, but a reader's would not. So a reader's pragma itself fails.
Without another statement, file or write, SQLite may roll back, since the pragma then locks the file again and gets `SQLITE_IOERR`. Otherwise the code is
`SQLITE_IOERR_NOMEM`, the only one that SQLite hands to an outer statement, from version 3.39.3.

**Tests.** `test_discarded_error_of_a_virtual_table_fails_the_commit`, `test_discarded_refusal_of_a_local_lock_fails_the_commit`,
`test_discarded_journal_error_fails_the_commit`, `test_table_list_does_not_hide_a_pending_failure`, `test_reading_transaction_lists_no_table_without_columns`.

**Cost.** A failure can appear as `SQLITE_NOMEM`, with its cause in the error log.

**Failed attempt.** `sqlite3_interrupt` is cleared when the pragma starts to run, and [never cleared](sql-45-permanent-interrupt.md) beside FTS5's blob handle.
