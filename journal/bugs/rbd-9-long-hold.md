# RBD-9: after an interrupted backup, the next one stopped all writes for 29 s

**Found by** a model-run tester of the back ends.

**Symptom.** Each write waited, and prepares got `retryable`.

**Cause.** The killed command's watch lasted 30 s, and librbd repeated its quiesce for that long while the nodes held their writes.

**Fix.** `backup` skips librbd's quiesce. A node ends [its own hold](../ceph-snapshots.md) when it sees the snapshot, or after 2 s. The copy uses a handle without a watch,
so the command checks at the end that the snapshot still exists.

**Cost.** None beyond those of that note.

**Test.** `rbd_backup_stalls_all_writes.py` and `rbd_repeated_backup_stalls_writes.py` in `tests/regression/ceph`, and `tests/test_rbd_backup.py`.
