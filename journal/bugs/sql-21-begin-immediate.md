# SQL-21: BEGIN IMMEDIATE could not commit beside an unchanged file

Found by an independent model's test of SQLite. `COMMIT` failed beside an empty or exclusively locked file, and in an
unwritable working directory.

**Cause.** An open journal counted as a change. SQLite creates the super-journal beside the path of `main`.

**Fix.** A change needs a journal header, and the initial page of an empty file is none. If the super-journal cannot be
created, one in memory replaces it.

**Tests.** SQL-21 in `tests/regression`, `test_commit_needs_no_writable_working_directory`,
`test_empty_attached_database_does_not_fail_a_commit_on_a_full_disk`.

**Cost.** None.

**Notes.** A written local file still needs the real super-journal: without it, recovery after a crash would skip its
rollback. A change to only page 1 of an empty local file that commits later shows only in its write. `LocalFileGuard` fails that
write, before the shared commit is stored (`test_header_of_an_empty_local_file_is_a_change`).

The first fix trusted `sqlite3_db_cacheflush()`, which writes nothing with `cache_spill=OFF`, and no page that a cursor uses.
