# SQL-112: a program's trace callback removes the check of page 1 (open)

This is what remains of [SQL-110](sql-110-stale-first-page.md). SQLite has one trace callback for each connection, and a program's own replaces the extension's. Such a program can read an old schema and header while a cursor is open.
No call that a program cannot replace was found: [the options](../sqlite-cached-reads.md).

Test: `sqlite/open_cursor_reads_stale_first_page.py --trace`, expected to fail.
