# SQL-29: A commit beside a local file without a journal is not refused

[Refusals](../sqlite-refusals.md) have replaced this repair, in whole or in part, and ended what it left open.

Found while fixing what an independent model's test of the SQLite fixes had reported. A transaction moves rows from a
shared database to a local file with `journal_mode=OFF`. Its `COMMIT` succeeds, and a kill inside it leaves the rows in neither.

**Cause.** The extension recognizes a changed local file by its journal. A file without one looks like a file that
`BEGIN IMMEDIATE` has only locked.

**Fix.** `LocalFileGuard` intercepts the local file's writes. Once the shared file's journal shows a change, the first write fails.
Both files are then unchanged. The shared commit is [stored only after](sql-2-reversed-commit.md) every later file's phase one, so
no kill finds it stored before such a refusal.

**Tests.** SQL-29 in `tests/regression`, `test_changed_file_without_a_journal_is_refused`,
`test_file_without_a_journal_is_not_written_after_a_shared_change`, `test_nothing_is_stored_before_a_later_file_has_written`.

**Cost.** Such a transaction can fail in the statement that exceeds the local cache, and not only in `COMMIT`.

**Second round.** An independent model's test split a commit with `BEGIN EXCLUSIVE` and a shared `journal_mode=MEMORY`, where no call announces
the shared change. The guard now reads that journal before the local write. It also records each local write from the file's opening, so
`locking_mode=EXCLUSIVE` no longer counts as a spill (`test_exclusive_file_that_changed_before_the_shared_read_is_refused`).

**Open.** The commit succeeds if the local file has spilled its cache before the shared change showed. In an empty shared database it
shows only in the commit. `test_spilled_file_without_a_journal_is_refused` is expected to fail.

No fix is possible for the spill. It can precede the `ATTACH` of the shared database, and it overwrites pages of which no copy exists.
So "changes neither" is already false when the extension gets its first call, and success is the only outcome that leaves the local
file whole. Nor can that success survive a kill, since stock SQLite opens the local file without any log of the extension. Stock SQLite
3.40 with only local files does the same: after an `UPDATE` of 100 rows with a cache of 10 pages, `ROLLBACK` left 93 of them changed.

**Third round.** In stock SQLite 3.40, a `SIGKILL` after that `UPDATE` also left 93 rows changed, before any commit or second file. So the split
can be prevented only by keeping each spill out of the local file, before the extension knows whether a shared change will follow.

| Attempt | Result |
|---|---|
| Answer the spill's lock with `SQLITE_BUSY`, so that the pages stay in memory. Measured in stock SQLite, with a reader's lock. | Two inserts of 75 MB took 223 MiB instead of a cache of 10 pages, and 11.7 s, since each ran out its `busy_timeout`. `locking_mode=EXCLUSIVE` asks for no lock. `cache_spill=OFF` has no wait, but needs the same memory. |
| Buffer the spills in `TMPDIR`. Not built. | Each export to such a file would need its size there, although it changes no shared database. With `locking_mode=EXCLUSIVE`, a rollback makes no call, so the buffer cannot be discarded. |
| Keep the overwritten pages, refuse the commit, and write them back. Not built. | It would pass the test, but a kill loses those copies, and leaves the same rows changed. |

None of them reaches a spill before the `ATTACH`, or before the extension is loaded. In an empty database, the journal is the same after `BEGIN IMMEDIATE` as
after a change. A refusal there would fail each large local transaction beside an unused shared database.

**Rejected.** `PRAGMA journal_mode` loads the schema and may commit, so it is safe neither in a lock call nor in a commit. Failing only
the shared statement makes the program roll back, which corrupts the local file without any fault.
