# SQL-38: A failed lock of an unchanged file left a local file half written

[Refusals](../sqlite-refusals.md) have replaced this repair, in whole or in part, and ended what it left open.

Found by an independent model's test of [SQL-30](sql-30-failed-unjournaled-commit.md). After `BEGIN IMMEDIATE` and a node restart, `COMMIT`
failed, and a spilled file with `journal_mode=OFF` had 93 of 100 rows changed.

**Cause.** The commit asks every file of the write transaction for EXCLUSIVE, also the shared one that was only read.

**Fix.** After a write without a journal, that lock succeeds for an unchanged file. The shared file is aborted, so it can store nothing.

**Test.** `test_unchanged_files_fail_no_commit_of_a_spilled_file`.

**Cost.** None.
