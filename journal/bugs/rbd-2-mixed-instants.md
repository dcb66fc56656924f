# RBD-2: with packet loss, a backup on Ceph mixed two instants

**Found by** a model-run tester of the back ends.

**Symptom.** The backup had a write of one node, and lacked an earlier confirmed write of another.

**Cause.** librbd ends its quiesce before it tells the clients of the snapshot, so their next writes could still go into it.

**Fix.** Every member [confirms the snapshot](../ceph-snapshots.md), or the backup fails.

**Cost.** See that note.

**Test.** `tests/regression/ceph/rbd_backup_mixes_instants.py`, and `tests/test_rbd_backup.py`.
