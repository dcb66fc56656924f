# SQL-44: FTS4 reported a node failure as damage

[Refusals](../sqlite-refusals.md) have replaced this repair, in whole or in part, and ended what it left open.

Found by failing each read of many statements in turn, for [SQL-42](sql-42-discarded-statistics-error.md). The command `integrity-check` of FTS3 and FTS4 returned
`SQLITE_CORRUPT_VTAB` for an intact table, and the transaction had ended.

**Cause.** It takes any error in its scan of the content for the end of the table, and compares the checksums.

**Fix.** That scan fails with `SQLITE_IOERR_NOMEM`, which replaces the outer statement's code.

**Test.** `test_failed_content_scan_of_fts4_is_not_reported_as_damage`.

**Cost.** The failure appears as `SQLITE_NOMEM`, with its cause in the error log.
