# RBD-3: a member that was cut off from Ceph wrote into a backup's snapshot

**Found by** a model-run tester of the back ends.

**Symptom.** `backup` exited with 0, and had a write from after its snapshot.

**Cause.** The member's watch had expired, so librbd neither asked nor told it.

**Fix.** Every member [confirms the snapshot](../ceph-snapshots.md), or the backup fails.

**Cost.** See that note.

**Test.** `tests/regression/ceph/rbd_backup_misses_cut_off_node.py`, and `tests/test_rbd_backup.py`.
