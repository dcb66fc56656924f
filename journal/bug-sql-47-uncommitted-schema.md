# SQL-47: A connection kept a schema that it had rolled back

Found by an independent model's review of [SQL-46](bug-sql-46-fts5-totals.md). A transaction dropped an index, its node restarted, and the first use of an FTS5 table failed.
A later insert then left out the index.

**Cause.** A rollback inside a virtual table's constructor does not reset the schema. SQLite notices that only by the cookie, which another connection's
DDL can raise to the uncommitted value. So did the first fix of SQL-46, which added 1.

**Fix.** After any failure that rolls a write back inside a virtual table, each shared file adds 1,000,000 to the cookie that its connection sees.
A local file cannot do that. So if one is in the write transaction, the constructor gets `SQLITE_ABORT`, and the rollback comes later. So it does if `temp`
may have dropped a trigger of a database that is not shared, which the review found next.

**Tests.** `test_failed_constructor_keeps_no_uncommitted_schema`, `test_failed_constructor_keeps_no_uncommitted_local_schema`,
`test_failed_constructor_keeps_no_dropped_temporary_trigger`.

**Cost.** That connection's `schema_version` shows the addition. Beside a local file, the result code changes.

**Open.** An independent model's review found that a statement on only local tables checks no shared cookie. After a rolled-back `DROP TABLE`, an unqualified name then
resolves to a later database's table. `SQLITE_ABORT` beside any other database would prevent it, and change the result code for more programs. That has not been
attempted. `test_failed_constructor_keeps_no_dropped_table` is expected to fail.
