# SQL-33: A failed COMMIT crashed, or kept a temporary table's changes

An independent model's test of the clients found a segmentation fault with SQLite 3.53, after a conflict in `COMMIT`. A temporary
table had exceeded its cache. With 3.40, a refused commit instead kept that table's changes.

**Cause.** Phase one of a temporary database writes the super-journal's name into its journal. Its rollback is then skipped if that of
`main` has deleted the super-journal, and otherwise 3.53 compares a null journal name. Stock SQLite gets there only after an I/O error.

**Fix.** The shared file's phase one and its rollback remove the end of that name from each temporary journal.

**Test.** `test_refused_commit_rolls_back_a_spilled_temporary_table`. CI has SQLite 3.40, where it fails without the fix
by the skipped rollback. The crash was rerun with 3.53.4.

**Cost.** None.

**Second round.** An independent model's test got both again when `LocalFileGuard` refused the commit before the shared phase one. Each
such refusal now does the same (`test_refused_local_write_rolls_back_a_spilled_temporary_table`).
