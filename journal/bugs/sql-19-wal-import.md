# SQL-19: The connection was unusable after the import of a WAL database

Found by an independent model's test of SQLite. Every statement gave `SQLITE_CANTOPEN`.

**Cause.** The VFS changed the mode only in the stored page 1, and SQLite kept its own copy.

**Fix.** The next transaction gets a new change counter.

**Tests.** SQL-19 in `tests/regression`.

**Cost.** None.
