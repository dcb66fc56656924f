# SQL-112: a program's trace callback removed the check of page 1

This was the remainder of [SQL-110](sql-110-stale-first-page.md), found by a model-run tester. Such a program read an old schema and header while a cursor was open.

**Cause.** SQLite has one trace callback for each connection, and a program's own replaces the extension's without notice.

**Fix.** A progress handler makes the same check, every second instruction. It skips that from the trace of a statement's start to its first row or its end. After a row, the program may have replaced the callback, and nothing tells
the cursor's next step from a new statement. So those steps read the lease's clock.

| Rejected option | Reason |
|---|---|
| Install the handler only once the callback is found missing | That replaces the program's own handler, and misses a callback that is set beside an open cursor. |
| A coarse clock | It still cost 40% of a scan, and lags after a pause of the host. |

**Side effects.** A program's own handler replaces the extension's, and the callback then suffices. With a handler in place, the one that disables a connection also ran in the step that had met the failure,
and turned each `SQLITE_ABORT` into `SQLITE_INTERRUPT`. That step is now exempt, by a reset of its statement's `RUN` and `VM_STEP` counters, and `check-sqlite read-faults` counts the same codes as before.
A statement that a user function runs inside another one is not checked, as before: it shares the snapshot of the outer statement, whose start was.

**Cost.** CPU time in ms for 50,000 cached rows from Python: the ranges of three alternating runs on a shared host, with the fix built at -O1 and the baseline as a release.

| Query | Before | After |
|---|--:|--:|
| An aggregate | 1.8 to 3.7 | 2.2 to 3.9 |
| A scan that returns 1% of the rows | 1.1 to 2.7 | 4.2 to 6.0 |
| A scan that returns all | 19 to 36 | 22 to 39 |
| 5,000 lookups | 6.1 to 9.7 | 7.3 to 10.3 |
| The aggregate with the program's trace callback | 1.7 to 3.2 | 6.3 to 9.8 |

**No fix is possible for a program that replaces both.** Beside an open cursor, a prepared `PRAGMA user_version` runs `Init`, `Goto`, `Transaction`, `ReadCookie` and `ResultRow`. The transaction is open and page 1 is pinned, so none calls the VFS,
and a read runs no hook or authorizer. The allocator, the mutexes and the page cache can be replaced only before SQLite is initialized. So no code of the extension runs on that thread. Another thread cannot stand in, since after a pause of the process the statement may run first.
The answers are those of the cursor's snapshot. Stock SQLite 3.40 in WAL mode gives the same three answers as the script's.

**Tests.** `sqlite/open_cursor_reads_stale_first_page.py --trace`, and `test_first_page_is_refused_beside_own_callback`.

The trace callback's profile event also makes SQLite read the default VFS's clock twice per statement. The script of SQL-48 expected exactly one read, and now expects that every read passes that VFS.
