# SQL-4: SQLITE_FULL freed the extents of a waiting commit

Found by an independent model's test of SQLite. A confirmed row gave `SQLITE_CORRUPT`.

**Cause.** A connection on a full disk freed the extents beyond its own root, which another commit had just allocated.

**Fix.** The rule of [SQL-3](sql-3-stale-extents.md).

**Tests.** SQL-4 in `tests/regression`.

**Cost.** A commit on a full disk waits up to 100 ms for the lock.
