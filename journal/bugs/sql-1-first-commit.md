# SQL-1: A new database's first COMMIT stored nothing

Found by an independent model's test of SQLite. `COMMIT` returned `SQLITE_OK` and stored nothing, beside a changed local file
or on a full disk.

**Cause.** The VFS told a commit from a rollback by the change counter. For an empty file SQLite wrote the value that the
connection already had, so the commit ran in phase two, whose errors SQLite discards when it uses a super-journal.

**Fix.** Every commit is stored in phase one. For an empty file, a write of page 1 without a later truncation is a commit.

**Tests.** SQL-1 in `tests/regression`, `test_each_attempt_at_a_first_commit_reports_its_error`, `scripts/check-sqlite
io-faults`.

**Cost.** None.

**Notes.** Avoiding the counter 1 is not enough. SQLite never reads page 1 of an empty file, so after a failed attempt it
writes 2, then 3.
