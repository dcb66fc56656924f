# SQL-30: COMMIT failed although it had stored a local file

[Refusals](../sqlite-refusals.md) have replaced this repair, in whole or in part, and ended what it left open.

Found by an independent model's review of the fix of SQL-6. The file had `journal_mode=OFF`, and the node of a database that the
transaction had read stopped before the commit.

**Cause.** `LocalFileGuard` verified the shared locks at `SQLITE_FCNTL_SYNC`, after the writes, which such a file cannot roll back.

**Fix.** The guard verifies before a file's first write, and fails no commit after a write without a journal. That write had
EXCLUSIVE while the shared locks were in force, so the transaction is serializable.

**Test.** `test_result_of_a_commit_matches_a_file_without_a_journal`.

**Cost.** None.
