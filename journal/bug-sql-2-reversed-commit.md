# SQL-2: A failed COMMIT destroyed earlier commits

Found by an independent model's test of SQLite. After the temporary file had no space in a `COMMIT` that shrank an
`auto_vacuum` database, an untouched table was unreadable.

**Cause.** The VFS truncated in phase one, and then stored SQLite's rollback. The journal lacks truncated pages, because
SQLite truncates in phase two.

**Fix.** If a later file has to write, the VFS first flushes SQLite's caches, so that most failures precede the commit. It
then commits without truncating or renumbering, and under EX, so that nobody reads what may be reversed. Any other commit is
final.

A second cause showed later. The rollback of an earlier file deletes the super-journal, since it finds no shared database's
journal in a directory, and SQLite then skips the shared one's rollback. `JournalFile` now hides the name of a missing
super-journal.

**Tests.** SQL-2 in `tests/bugs/cases.txt`, `test_shrinking_commit_is_reversed_after_a_later_file_fails`,
`scripts/check-sqlite io-faults`.

**Cost.** Such a commit needs a second one if it shrinks the file. With `concurrent=1` it waits for all other transactions. A
kill between the two leaves unused pages until the next shrinking commit.

**Notes.** The reversal is a commit too. If it also fails, the transaction stays stored, whole, and the caller gets the later
file's code. Stock SQLite 3.40 skips the rollback of `temp` for the same reason as above, also with only local files.

The first fix took a local file without a journal for unchanged, and so did not reverse a commit beside `journal_mode=OFF`.
Every later local file in the write transaction now counts.

A refusal by a later, empty shared database needed a reversal, which failed on a full disk. That database now decides before
anything is stored (`test_commit_is_reversed_on_a_full_disk`). After a stored commit, a local file's `SQLITE_FULL` becomes
`SQLITE_IOERR_WRITE`, whose outcome the manual calls unknown. The reversal after a local file's failure can still fail.
