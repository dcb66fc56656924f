# SQL-9: A repeated commit succeeded and stored nothing

Found by an independent model's test of SQLite. With `concurrent=1`, a program repeated Python's `commit()` or `RELEASE`
after "database is locked".

**Cause.** A discarded commit had the primary code `SQLITE_BUSY`, which invites the repetition. FTS5 returned only that
primary code.

**Fix.** A conflict or timeout in `COMMIT` or the outermost `RELEASE` is `SQLITE_IOERR_BLOCKED`. Other statements keep
`SQLITE_BUSY_SNAPSHOT`. Programs that follow the manual already handle `SQLITE_IOERR` from a commit.

**Tests.** SQL-9 in `tests/regression`, `test_write_skew_is_prevented`.

**Cost.** A retry loop that knows only the busy codes must add this one.

**Notes.** A repeated SQL `COMMIT` fails by itself, but Python's `commit()` runs the same statement, so the VFS cannot keep
the old code for one of them. Keeping the transaction open makes a loop that repeats `COMMIT` endless.
