# SQL-29: A commit beside a local file without a journal is not refused

**Open.** Found while fixing what an independent model's test of the SQLite fixes had reported. A transaction moves rows from a
shared database to a local file with `journal_mode=OFF`. Its `COMMIT` succeeds, and a kill inside it leaves the rows in neither.

**Cause.** The extension recognizes a changed local file by its journal. A file without one looks like a file that
`BEGIN IMMEDIATE` has only locked.

**Options, none tried yet.** Refusing both would bring back SQL-21. Querying `PRAGMA journal_mode` inside the commit probably starts
a nested commit. The mode could instead be read when the transaction begins.

**Test.** `tests/bugs/sqlite/kill_splits_unjournaled_commit.py`, which is expected to fail.
