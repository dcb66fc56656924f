# SQL-47: A connection kept a schema that it had rolled back

[Refusals](../sqlite-refusals.md) have replaced this repair, in whole or in part, and ended what it left open.

Found by an independent model's review of [SQL-46](sql-46-fts5-totals.md). A transaction dropped an index, its node restarted, and the first use of an FTS5 table failed.
A later insert then left out the index.

**Cause.** A rollback inside a virtual table's constructor does not reset the schema. SQLite notices that only by the cookie, which another connection's
DDL can raise to the uncommitted value. So did the first fix of SQL-46, which added 1.

**Failed attempt.** Adding 1,000,000 to a shared cookie helps only statements that check it. An independent model's reviews found a missing temporary trigger, and a
dropped name that resolved to an attached local table. A repeated `ALTER TABLE ADD COLUMN` also reported a duplicate column.

**Fix.** No failure causes a rollback after which SQLite would keep an uncommitted schema. `sqlite3_vtab_config` succeeds only inside a constructor, of any module.
A shared schema has changed if its cookie has. Any other database in the write transaction counts as changed.

| Failure | Result |
|---|---|
| Of a shared file, its journal or a guarded local file, or a pending one | `SQLITE_ABORT`. The program's rollback or failed commit then resets the schemas. |
| In an [R*Tree's read of its statistics](sql-43-rtree-statistics.md), with extended result codes | Those are off until the file's next failure or unlock, so that the table opens whole. |
| Under a [reader's `table_list`](sql-42-discarded-statistics-error.md) | `SQLITE_CANTOPEN`, which causes no rollback but a call of `xGetLastError` after the constructor. A simulated allocation failure there fails the pragma. |
| A cache spill inside a schema load | All schemas are reset, as in [SQL-35](sql-35-failed-schema-load.md). |

An independent model's review then omitted the rollback after `SQLITE_ABORT`. That code had consumed the pending failure of a `RELEASE`, so later writes were never committed. The next write
now fails (`test_write_ends_the_transaction_after_a_pending_failure_in_a_constructor`). And `COMMIT` stored the first rows of the failed `INSERT` in another shared database, so the
failure now aborts each locked shared file. Where no such file guards the commit, as in `temp`, only the documented rollback removes those rows
(`test_failed_constructor_commits_no_partial_statement`, whose local case is expected to fail).

**Tests.** `test_failed_constructor_*` and `test_*_keeps_no_uncommitted_table` in `tests/test_sqlite_transaction_end.py`.

**Cost.** In those transactions the code is `SQLITE_ABORT` instead of `SQLITE_IOERR`. Any other I/O failure in a write transaction adds a line about misuse to SQLite's error log.

**Open.** No call reveals `xBestIndex`, in which SQLite's own modules run no query. The row for `table_list` needs a module that passes the code on, and a VFS of `main` that forwards
`xGetLastError`. Otherwise the pragma would list no columns, so it still gets `SQLITE_IOERR_NOMEM`. With such third-party code, the schema stays as after an I/O error in stock SQLite.
`test_table_list_with_a_custom_vfs_keeps_no_uncommitted_table` is expected to fail.
