# SQL-7: Unqualified pragmas reached an attached database

Found by an independent model's test of SQLite. With `journal_mode=OFF`, rolled-back rows were stored. With
`locking_mode=EXCLUSIVE`, a `COMMIT` stored nothing, and an idle connection blocked readers.

**Cause.** SQLite shows such a pragma only to `main`.

**Fix.** A commit needs an active journal. With a local `main`, each transaction and commit queries `PRAGMA locking_mode`. If
an authorizer denies that, a write after a commit without an unlock is refused.

**Tests.** SQL-7 in `tests/bugs/cases.txt`, `test_unqualified_pragma_inside_a_transaction_fails_the_commit`,
`test_exclusive_mode_that_an_authorizer_hides_loses_no_commit`.

**Cost.** A trace callback sees the query.

**Notes.** Any statement resets the count of the busy handler, so the query is left out when SQLite repeats a refused lock
call.

Running the query to its end consumed the WAL hook's call, so a local WAL was never checkpointed. It now takes one step.
