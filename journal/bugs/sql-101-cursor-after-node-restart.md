# SQL-101: after its node's restart, an open cursor's connection read stale rows

**Found by** a model-run tester.

**Symptom.** A new transaction missed another node's commit, and an `UPDATE` to the cached value was confirmed but not
stored.

**Cause.** Only a call to the VFS could notice the failure. A cached read makes none, and a commit without a changed
page checked nothing.

**Fix.** `xFetch` and phase two of every commit verify the locks and the lease. See `journal/sqlite-cached-reads.md`.

**Test.** `tests/regression/sqlite/stale_read_after_node_restart.py`, and `tests/test_sqlite_open_cursors.py`.

**Cost.** Each page access reads the clock. A cached read waits while the node has no lease.
