# SQL-7: Unqualified pragmas reached an attached database

[Refusals](../sqlite-refusals.md) have replaced this repair, in whole or in part, and ended what it left open.

Found by an independent model's test of SQLite. With `journal_mode=OFF`, rolled-back rows were stored. With
`locking_mode=EXCLUSIVE`, a `COMMIT` stored nothing, and an idle connection blocked readers.

**Cause.** SQLite shows such a pragma only to `main`.

**Fix.** A commit needs an active journal. With a local `main`, each transaction and commit queries `PRAGMA locking_mode`. If
an authorizer denies that, a write after a commit without an unlock is refused.

**Tests.** SQL-7 in `tests/regression`, `test_unqualified_pragma_inside_a_transaction_fails_the_commit`,
`test_exclusive_mode_that_an_authorizer_hides_loses_no_commit`.

**Cost.** A trace callback sees the query.

**Notes.** Any statement resets the count of the busy handler, so the query is left out when SQLite repeats a refused lock
call.

Running the query to its end consumed the WAL hook's call, so a local WAL was never checkpointed. It now takes one step.

**Inside a transaction.** A transaction that only reads makes no further call, and kept its locks. `LocalFileGuard` now refuses the
pragma on a local `main`, also if it is qualified, which a file cannot see. The test is
`test_exclusive_mode_inside_a_transaction_is_refused`.

**Open.** A `main` in memory has no file. The pragma only sets a field in each pager, and with that field the end of a reading
transaction skips `xUnlock`. So no VFS gets any call, and none can tell this from a transaction that is still open. The authorizer and the
trace callback would see the pragma, but cannot be chained to the program's own. Stock SQLite 3.40 keeps the lock of an attached local
file in the same case, and another connection's write gets `SQLITE_BUSY`. That case of the test is expected to fail.

**Failed attempt.** `SQLITE_FCNTL_FILE_POINTER` returns the closed file of a database in memory. A prototype gave it a method table, and in SQLite 3.40 it then saw and
refused the pragma. But the pager takes such a file for open, against `assert( !isOpen(pPager->fd) || !MEMDB )` in `getPageNormal`, and chooses its reads, writes and
rollbacks by that. A wrong choice would lose the program's data, while the bug only keeps a lock that the program asked for. Nor can a blocking notice release
the lock, since SQLite would go on reading its cached pages without any call.
