# DISK-101: `restore` and `accept-image --format` lifted the permissions

**Found by** a model-run tester.

**Symptom.** A backup from before `upgrade finalize` lowered the version, and with it dropped every lockspace.

**Cause.** The record kept the backup's version, and a table was carried over only at version 8 and with an equal
marker.

**Fix.** The higher version applies. Definitions are merged by name, under the marker and the IDs of the restored lock
log.

**Cost.** A restore no longer undoes `upgrade finalize`.

**Test.** `tests/regression/disk/restore_drops_lockspace_permissions.py`, and the other cases of `pytest --bug DISK-101`.
