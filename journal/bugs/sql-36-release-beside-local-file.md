# SQL-36: Writes to a local file were lost after a failed RELEASE

[Refusals](../sqlite-refusals.md) have replaced this repair, in whole or in part, and ended what it left open.

Found while fixing [SQL-35](sql-35-failed-schema-load.md). After `SQLITE_IOERR` from the outermost `RELEASE`, the connection stayed
out of autocommit mode, and statements on a local file did not end that transaction.

**Cause.** The fix of [SQL-8](sql-8-failed-release.md) fails the next statement on a shared file, and sees no other.

**Fix.** SQLite calls `xGetLastError` after it has left autocommit mode, and before the step returns. If the connection has a local file,
`LastErrorHook` runs `ROLLBACK` there.

**Tests.** `test_failed_release_beside_a_local_file_ends_the_transaction`, `test_refused_release_ends_the_transaction`.

**Cost.** The program's own `ROLLBACK` then finds no transaction, as after a failed `COMMIT`.

**Rejected.** Failing the next local lock misses `locking_mode=EXCLUSIVE`. Rolling back on every connection would break programs that answer
a conflict with `ROLLBACK TO`, for no gain.
