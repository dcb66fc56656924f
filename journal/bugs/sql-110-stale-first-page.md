# SQL-110: a connection that had lost its locks answered from page 1 and its schema

Found by a model-run test of the fix of SQL-100 and SQL-101; 0.5.0 has it too. With a cursor open, `user_version` and `sqlite_schema` were old, and `DROP TABLE IF EXISTS` was confirmed without effect.

SQLite calls no `xFetch` for page 1. A trace callback now checks each statement that starts beside an open cursor. [The decision](../sqlite-cached-reads.md) has the options.

Test: `sqlite/open_cursor_reads_stale_first_page.py`.
