# Checking SQLite's cached reads

While a cursor is open, SQLite keeps SHARED, and starts statements without `xLock`. It then answers from its cache, whether or not the
extension still has its locks. SQL-100 to SQL-102 are this one defect.

| Option | Outcome |
|---|---|
| A progress handler or a trace callback | A program's own replaces it, which was SQL-102. |
| A thread that calls `sqlite3_interrupt` when the lease lapses | It races with the statement after a pause of the process, and a short lapse would end every open cursor. |
| A failing rollback, which puts the pager into its error state | It covers only a failure that a write has noticed. |
| A page cache of the extension's own | It can be configured only before SQLite is initialized. |
| `xFetch` | Chosen. With an `mmap_size` above 0, SQLite calls it before it looks in its cache, and reports its error. |

The first attempt named the schema in the pragma. SQLite refuses that during a schema load, which is nearly always a file's first lock.
So the pragma sets 1 byte for the whole connection, and the shim of a local file ignores that size.

SQLite omits `xFetch` for the cursor of a write, which the commit's check covers, and for page 1. That page has the header and the root of
the schema table, and SQLite also answers from its parsed schema. A model-run tester showed an old `user_version`, and a confirmed `DROP TABLE IF EXISTS`
without effect. So a trace callback also checks each statement that starts beside an open cursor, and interrupts it. A progress handler stands in for a callback that the program has replaced.
[SQL-112](bugs/sql-112-own-trace-callback.md) has its cost, and shows that no third way exists.

The same tester found that an authorizer refused the pragma in a first `BEGIN IMMEDIATE`, which loads no schema. An automatic extension now prepares it
when the connection opens. `tests/regression/sqlite` has both cases: `open_cursor_reads_stale_first_page.py` and `authorizer_fails_first_transaction.py`.
