# SQL-28: A commit beside an empty database was refused

Found by an independent model's test of the SQLite fixes. The transaction also changed a `main` in memory.

**Cause.** The caches are not flushed after a temporary database's phase one, so the later, empty database counted as changed.

**Fix.** A later, empty file no longer counts as changed. The shared commit is [only prepared](sql-2-reversed-commit.md) until that
file's phase one has shown its change, and is then refused.

**Tests.** SQL-28 in `tests/regression`, `test_commit_with_a_memory_main_succeeds_beside_an_empty_local_file`.

**Cost.** None.

**Failed attempt.** Deferring the whole commit to the last empty shared database did not cover an empty local file. It also let a later
WAL file commit before a conflict (`test_conflict_commits_no_later_wal_file`).
