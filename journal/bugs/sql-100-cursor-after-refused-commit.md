# SQL-100: after a refused commit, an open cursor's connection read stale rows

**Found by** a model-run tester.

**Symptom.** After a conflict, a full disk or a change of two files, later transactions missed other nodes' commits.

**Cause.** The refusal released the locks. With a cursor open, SQLite keeps SHARED, and read its cache without a call to
the VFS.

**Fix.** SQLite now calls `xFetch` before it uses a cached page, and that fails in an aborted transaction. See
`journal/sqlite-cached-reads.md`.

**Test.** `tests/regression/sqlite/stale_read_after_refused_commit.py`.

**Cost.** After a conflict, reads fail until the connection's cursors are reset.
