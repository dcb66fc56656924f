# RBD-173: before `upgrade finalize`, an offline command made each backup fail

Found by a model-run tester of the operator's tools. The fix of [DISK-136](disk-136-settings-changed-while-stopped.md) caused it.

**Cause.** A command registers as a writer of the next epoch, which the backup took for a node that had joined during the copy.

**Fix.** The backup compares the writers of later epochs with those from before the snapshot. A join before that changes the record, which the backup already checks.

**Test.** `ceph/rbd_backup_fails_after_offline_change.py`.
