# SQL-46: A repeated transaction overwrote the totals of an FTS5 index

[Refusals](../sqlite-refusals.md) have replaced this repair, in whole or in part, and ended what it left open.

Found by an independent model's test of the clients. A node restarted between two statements, and an insert into an FTS5 table got `SQLITE_IOERR`. The repeated
transaction stored a row count of 2 instead of 11. Deletions on every connection then reported damage.

**Cause.** The failure of FTS5's nested read makes SQLite roll back at once, and call `xRollback`. Only afterwards does FTS5 mark its zeroed totals as valid.
After a conflict, the rollback comes last and clears them.

**Fix.** No virtual table outlives an I/O error in one of its methods. The next transaction sees a higher schema cookie, so SQLite opens each table again.

**Test.** `test_fts5_totals_are_intact_after_a_repeated_insert`.

**Cost.** One schema load, and a `schema_version` above the stored one on that connection.

**Rejected.** `PRAGMA writable_schema=RESET` keeps the cookie, but has no effect inside a table's constructor or under an authorizer.
