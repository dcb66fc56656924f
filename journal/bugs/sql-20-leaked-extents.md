# SQL-20: A refused or killed commit kept its space

Found by an independent model's test of SQLite. Another database got `SQLITE_FULL` on a disk that was half empty.

**Cause.** Only the owning database freed its unused extents.

**Fix.** A commit that finds the disk full trims every file, under the rule of [SQL-3](sql-3-stale-extents.md).

**Tests.** SQL-20 in `tests/regression`, `FullDiskFreesTheUnusedExtentsOfAnotherFile`.

**Cost.** Up to 100 ms for each such file. One whose transaction stays open keeps its space until a later attempt.
