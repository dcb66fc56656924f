# SQL-14: A forked child split its parent's commit

Found by an independent model's test of SQLite. The child closed the inherited connection, and the parent's `COMMIT` stored
half of its rows.

**Cause.** The child's rollback wrote to the spill file, which `fork()` shares.

**Fix.** Only the process that created a spill file can use it.

**Tests.** SQL-14 in `tests/regression`.

**Cost.** A `getpid()` for each access to that file.
