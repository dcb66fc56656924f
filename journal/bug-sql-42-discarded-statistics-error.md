# SQL-42: A transaction was rolled back without any error

Found by following up two seeds of `scripts/check-sqlite random-sql`. The node stopped inside a transaction on an analyzed database.
`ALTER TABLE` and Python's `commit()` then succeeded, and nothing was stored.

**Cause.** A schema load reads `sqlite_stat1` in a nested statement. An I/O error there ends the whole transaction, and SQLite discards that error.

**Fix.** Such a read fails with `SQLITE_ABORT`, which ends only the nested statement. The file stays aborted, so its next read or its commit
reports the cause.

**Test.** `test_failed_load_of_statistics_fails_the_commit`.

**Cost.** None.

**Open.** An independent model's review found the same in `PRAGMA table_list`, which discards the error of an FTS5 table's first query. Other
statements report that error, and only `main` sees the pragma. No fix has been attempted. `test_failure_in_table_list_fails_the_commit` is expected to fail.
