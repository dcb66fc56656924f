# SQL-2: A failed COMMIT destroyed earlier commits

Found by an independent model's test of SQLite. After the temporary file had no space in a `COMMIT` that shrank an
`auto_vacuum` database, an untouched table was unreadable.

**Cause.** The VFS truncated in phase one, and then stored SQLite's rollback. The journal lacks truncated pages, because
SQLite truncates in phase two.

**Fix.** No commit is reversed. If a later file has to write, phase one only prepares the commit: it takes the locks and a log segment,
and writes everything but the record that commits. A rollback drops that. The record is written in the last call whose error SQLite
reports, which is phase two, or with a super-journal its deletion.

A second cause showed later. The rollback of an earlier file deletes the super-journal, since it finds no shared database's
journal in a directory, and SQLite then skips the shared one's rollback. `JournalFile` now hides the name of a missing
super-journal.

**Tests.** SQL-2 in `tests/regression`, `test_shrinking_commit_is_reversed_after_a_later_file_fails`,
`test_failure_of_a_later_file_stores_nothing_on_a_full_disk`, `scripts/check-sqlite io-faults`.

**Cost.** Such a commit holds its log segment while the later files write, and does not renumber pages. If the node or the disk fails
in the last write, a file in WAL mode, or an earlier one that is temporary or in memory, may have committed.

**Failed attempt.** Release 0.3.0 stored the commit in phase one, and then stored SQLite's rollback. That reversal failed on a full
disk, and a kill could prevent it.
