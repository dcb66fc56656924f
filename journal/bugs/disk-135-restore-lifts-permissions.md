# DISK-135: on Ceph, a restore with no node running lifted permissions

**Found by** a model-run tester of the storage fixes.

**Symptom.** A user who had been removed since the backup could lock again.

**Cause.** `restore` never read the replaced image, whose stamp slots have the settings.

**Fix.** A member stores its image's ID under the configured name, so `restore` finds the image after its renaming. It takes the settings if they are newer than the backup's, and skips the stamped epochs.
It reports when it finds no current settings. A search of the pool by `cluster_id` was rejected, since a restore test in the same pool has higher epochs and older settings.

**Cost.** One more write at each join.

**Test.** `tests/regression/ceph/rbd_restore_lifts_permissions.py`.
