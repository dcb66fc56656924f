# SQLite: refusals instead of repairs

## Problem

Release 0.3.2 tried to keep a connection usable after every failure, beside any other file. SQLite discards some errors and keeps wrong state after
others, so each case needed its own detector. The adapter replaced three methods of the registered `unix` VFS objects, which `sqlite3.h` forbids. It called
`sqlite3_vtab_config` outside a constructor, which is undefined. It matched SQLite's internal SQL, its column names and the order of its statement list.
Every local database of the process took one global mutex for each lock and write. SQL-7, 29, 47 and 49 were still open.

## Decision

| Refusal | Ends | Replaces |
|---|---|---|
| A failure of the node, the disk or `TMPDIR` disables the connection. | SQL-47, SQL-49 | The repairs of SQL-8, 15, 35, 36, 42, 43, 45, 46 and 47, and the `xGetLastError` hook |
| `main` must be opened through the extension, and so must each writable file. | SQL-7 | The `xOpen` and `xDelete` hooks, the scan of `/proc/self/fd`, the global table of local files, and the nested `PRAGMA locking_mode` |
| Those local files refuse `journal_mode=OFF`. | SQL-29 | The deferred writes of SQL-31, and SQL-30 and 38 |
| A database with a virtual table locks serially. | Conflicts in constructors | `SQLITE_NOMEM` under `table_list`, the extended code with primary `SQLITE_OK`, and the suspension of extended codes |

`DatabaseFile`'s 13 booleans and 3 pending codes became `TransactionState`, a `CacheState`, and two flags among the hints for the next transaction.

## Options for "every statement"

| Option | Result |
|---|---|
| Fail only the calls to shared files | A local file is then written with the stale schema, and `temp.table_list` makes no call. |
| An authorizer that denies everything | Read in the source, not built. `table_list` has passed its check before its constructor fails, so its wrong rows would be returned. |
| `sqlite3_interrupt` | The flag is cleared when the next statement starts, and never beside FTS5's blob handle (SQL-45). |
| A progress handler and a commit hook (chosen) | The handler runs at each statement's first jump, after its locks, so a statement on a shared file still gets `SQLITE_IOERR`. |

SQLite also calls the handler after a statement has halted, and would replace its code. So it returns 0 unless a statement is executing.
It lets `ROLLBACK` pass, since programs call that in their error handlers, and `BEGIN`, which Python's `autocommit=False` runs after it.

A handler that is set during a step does not reach that step. If `ALTER TABLE` discards an `SQLITE_IOERR` from its load of statistics, SQLite has rolled back,
the statement succeeds, and Python's `commit()` finds nothing to do. So every nested failure in a write transaction is `SQLITE_ABORT`. That needs only the count of
executing statements. `SQLITE_IOERR_NOMEM` would also reach the outer statement, but would make each FTS5 failure a `MemoryError`.

A connection that was idle during a restart has returned no error, so it still attaches again. Keeping it usable after a failed `xLock(SHARED)` in autocommit mode looks
safe too, but that call cannot be told from the first query of a constructor, which is SQL-49.

## Options for local files

| Option | Why not |
|---|---|
| Refuse every writable local file, as the design review proposed | It ends `INSERT INTO local.t SELECT`, and `BEGIN IMMEDIATE` beside an unchanged file, which SQL-21 had made work. |
| Verify the shared locks in a commit hook | SQLite cannot chain hooks. Setting one at `ATTACH` silently removes the program's. |
| Query `PRAGMA journal_mode` | It loads schemas inside `xLock`, its halt can commit, and the mode can change after the last call to a shared file. |
| Refuse a commit beside a local file without a journal | That also describes an unchanged file, and the rollback corrupts a spilled one. |
| `SQLITE_DBCONFIG_DEFENSIVE` | Changing it expires running statements, and it disables `writable_schema`. |
| A VFS shim for the files that the extension opens, and a refusal of the others (chosen) | |

No call reveals an unqualified pragma on a `main` in memory ([SQL-7](bugs/sql-7-unqualified-pragmas.md)), so only the refusal of that `main` ends the bug.
The second name, `interlock-local`, exists so that `vfs=interlock` with a forgotten `socket` still fails, instead of creating a local file.

One file escapes the shim: one that is attached with another `vfs=` after a reading transaction's last call. A commit hook refuses its commit. That hook is set
while `main` opens, before a program can have its own, and a program that sets one loses only this check. Lowering `SQLITE_LIMIT_ATTACHED` during transactions
would have refused every `ATTACH` there, with a misleading message.

## Options for conflicts in virtual tables

An R*Tree with an auxiliary column opens broken after any error in its read of `sqlite_stat1`, and a constructor's query can be the only listed statement. So it cannot be told
from the program's own query without its text. Disabling the connection after each read conflict would make `concurrent=1` useless, and refusing virtual tables would
break more programs than serial locks do. `SchemaScan` reads the stored schema when its ID changes.

The same constructor discards `SQLITE_BUSY`, also in stock SQLite, where the insert is then lost. After a refused `SHARED` that another statement follows, a database with an R*Tree and
statistics reloads its schema.

## What remains of statement text

Only the first keyword, the names of three pragmas, and the documented form of a full-text command are matched. `serialize()` was recognized by the exact quoting of its pragma. Now every `page_count` that names a
schema copies the database. SQLite's trunk returns null after a failed read there, so that copy can go once older versions are unsupported.

## Wrong guesses

- `sqlite3_expanded_sql` would show a bound `integrity-check`. It expands nothing in a nested statement.
- `VACUUM` runs in autocommit mode. It starts a transaction before it locks, and two tests of `concurrent=1` failed.
- A transaction could create an FTS5 table and still meet a conflict on the free list. Its `CREATE` locks the root first.

## Costs

- A program or a connection pool must reopen after a failure, and loses its temporary tables.
- A shared database cannot be attached to a `main` in memory, and a local `main` needs a URI parameter.
- With `concurrent=1`, a database with a virtual table has one writer.

The adapter's sources went from 4,321 to 3,586 lines: 2,091 deleted, and 1,357 added.

## Checks

`scripts/check-sqlite read-faults` is new. It fails each disk read of 104 programs, which combine 26 statements with 4 kinds of transaction.

| Check | Result |
|---|---|
| `read-faults`, SQLite 3.40.1 and 3.54.1 | No violation in 1,897 and 2,100 failed reads |
| The same with 0.3.2, on 40 programs | 10 wrong results in 773 failed reads. The first is a `table_list` without columns. |
| `kills`, `histories`, `growth` and `io-faults` with 2 seeds each, `random-sql` with 7 | No violation. `random-sql` often creates an FTS5 table, so fewer of its transactions are concurrent now. |
| `mptest` of 3.40.1 on 3 nodes, without the refused pragmas | No error in `multiwrite01`, `crash01`, `config01` and `config02` |
| Django 3.2.25 | 2,007 tests pass, with the 162 skips and 2 expected failures of stock SQLite. |
| The tests of attached files, virtual tables and disabled connections, with the adapter under ASan and UBSan | No report |

Django's own `tests/runtests.py --parallel=1` ran with file names as its test databases, and a preloaded `sqlite3_open_v2` turned each into a URI of `vfs=interlock`. The labels were
`transactions transaction_hooks backends migrations schema basic queries multiple_database fixtures introspection bulk_create delete update get_or_create aggregation constraints indexes`.

## Speed

The `disjoint` workload of `tools/measurement/sqlite_commits.py` ran for 4 s on 3 CPUs of a busy host, alternately. Both extensions used the nodes and the library of 0.3.2.

| Commits/s | Image | 0.3.2 | With refusals |
|---|---|---|---|
| 1 node | tmpfs | 444, 833, 565 | 705, 622, 502 |
| 3 nodes | tmpfs | 299, 264, 282 | 288, 306, 284 |
| 3 nodes, `concurrent=1` | tmpfs | 803, 632, 994 | 740, 800, 896 |
| 1 node | Shared with other jobs | 301, 291, 56 | 292, 273, 264 |
| 3 nodes | The same | 172, 136, 26 | 124, 96, 110 |
| 3 nodes, `concurrent=1` | The same | 348, 367, 324 | 368, 383, 398 |

No difference exceeds the spread of the runs, except perhaps in the last row. A commit makes the same lock requests and disk operations as before.
