# SQL-28: A commit beside an empty database was refused

Found by an independent model's test of the SQLite fixes. The transaction also changed a `main` in memory.

**Cause.** The caches are not flushed after a temporary database's phase one, so the later, empty database counted as changed.

**Fix.** The commit is deferred to the phase one of the last empty shared database, which has written its pages by then.

**Test.** SQL-28 in `tests/bugs/cases.txt`.

**Notes.** A later, empty local file still counts as changed in that case, since the VFS gets no call after its phase one.

A review found that the first fix let a later WAL file commit before a deferred commit that then failed. No commit is now deferred
past such a file (`test_conflict_commits_no_later_wal_file`).
