# SQL-43: An R*Tree found no rows and stored none

[Refusals](../sqlite-refusals.md) have replaced this repair, in whole or in part, and ended what it left open.

Found by failing each read of many statements in turn, for [SQL-42](sql-42-discarded-statistics-error.md), and by an independent model's test of the clients. After one conflict or node failure, a connection's
queries by ID returned no row, and its inserts committed nothing. The table had an auxiliary column, and the database was analyzed.

**Cause.** `rtreeSqlInit` reads `sqlite_stat1`, skips its statements after an error, and then overwrites the error if there is an auxiliary column. The table stays
open in that state.

**Fix.** The query fails with an extended code whose primary code is `SQLITE_OK`. The table then opens whole, without its estimate, and its next read reports the cause.

That is impossible after `sqlite3_extended_result_codes`, and for `SQLITE_BUSY`, which SQLite repeats. Then the connection's next transaction sees a higher schema cookie, so SQLite opens the table again. If the outer statement would run
in the same transaction, it fails with `SQLITE_NOMEM`.

**Tests.** `test_rtree_is_usable_after_a_failed_read_of_its_statistics`, `test_rtree_stores_a_repeated_insert_after_a_conflict`.

**Cost.** Only in those cases, a statement can get `SQLITE_NOMEM`, and `schema_version` is above the stored one on that connection.

**Failed attempts.** An independent model's review broke two ways to keep the usual codes. If only a writer's commit fails, its earlier statements miss existing rows.
If SQLite rolls back and the next lock fails, `EXPLAIN` takes no lock and hides the rollback. `SQLITE_NOMEM` for every such failure broke retry loops that had been correct.
