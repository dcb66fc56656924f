# SQL-37: COMMIT returned SQLITE_FULL, but was stored

Found by an independent model's test of the SQLite fixes. A temporary table with `journal_mode=OFF` filled `TMPDIR` in the commit, and the
retry sold a seat twice.

**Cause.** A later temporary file counted as a later write only if it had a journal, so the shared commit was stored before it.

**Fix.** Every later open file in the write transaction counts, unless it is shared and unchanged.

**Test.** `test_nothing_is_stored_before_a_temporary_file_without_a_journal_has_written`.

**Cost.** With `concurrent=1` and `BEGIN IMMEDIATE`, an unchanged temporary file also makes two allocating commits conflict.
