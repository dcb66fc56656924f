# SQL-49: A temporary view is listed without columns

[Refusals](../sqlite-refusals.md) have replaced this repair, in whole or in part, and ended what it left open.

Found by an independent model's review of [SQL-47](sql-47-uncommitted-schema.md). The node was down, and `PRAGMA temp.table_list` showed 0 columns for a view of a shared FTS5 table.

**Cause.** SQLite discards the failure of the table's constructor. If the file is not locked, [SQL-42](sql-42-discarded-statistics-error.md) relies on the pragma's own lock
to fail. With the schema `temp`, it takes none.

**Open.** No fix was built. The file cannot see the pragma's schema, and only `SQLITE_NOMEM` fails the pragma. That would replace `SQLITE_IOERR` in each unqualified `table_list`
that opens a virtual table while its node is down. `test_temporary_view_is_not_listed_without_columns` is expected to fail.
