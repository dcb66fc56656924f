# SQL-17: A statement hung with a paused node

Found by an independent model's test of SQLite. It took about 100 times `busy_timeout`.

**Cause.** The attach timeout of 8 s became `SQLITE_BUSY`, and SQLite counts only its own sleeps.

**Fix.** That timeout is an I/O error.

**Tests.** SQL-17 in `tests/regression`.

**Cost.** None.
