# SQL-40: A savepoint's rollback hid the change of a new local file

Found by an independent model's test of the SQLite fixes. The transaction also changed a shared database, and was not refused.

**Cause.** After a cache spill, `ROLLBACK TO` writes the initial page 1, which counted as proof of an unchanged file.

**Fix.** A new local file has also changed if it is longer than one page.

**Test.** `test_savepoint_rollback_hides_no_change_of_a_new_local_file`.

**Cost.** Such a file counts as changed even if nothing follows the rollback, as any other file does.
