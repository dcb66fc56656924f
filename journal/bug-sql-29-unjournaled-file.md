# SQL-29: A commit beside a local file without a journal is not refused

Found while fixing what an independent model's test of the SQLite fixes had reported. A transaction moves rows from a
shared database to a local file with `journal_mode=OFF`. Its `COMMIT` succeeds, and a kill inside it leaves the rows in neither.

**Cause.** The extension recognizes a changed local file by its journal. A file without one looks like a file that
`BEGIN IMMEDIATE` has only locked.

**Fix.** `LocalFileGuard` intercepts the local file's writes. Once a changed shared file has EXCLUSIVE, which precedes phase one of
every file, the first write fails. Both files are then unchanged.

**Tests.** SQL-29 in `tests/bugs/cases.txt`, `test_changed_file_without_a_journal_is_refused`.

**Cost.** An empty shared database in the write transaction, as after `BEGIN IMMEDIATE`, counts as changed beside such a file.

**Open.** If the local file has spilled its cache before that, the commit still succeeds: stock SQLite cannot roll such a file back,
so a refusal would corrupt it without any fault. `test_spilled_file_without_a_journal_is_refused` is expected to fail. If a later
file writes only in its own phase one, the shared commit is stored and reversed, and a kill in between leaves it stored.

**Rejected.** `PRAGMA journal_mode` loads the schema and may commit, so it is safe neither in a lock call nor in a commit.
