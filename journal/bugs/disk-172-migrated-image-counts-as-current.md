# DISK-172: a restore over a migrated file took the settings from before the migration

Found by a model-run tester of the operator's tools.

**Cause.** The waiting nodes reported the file's last position, so it counted as the current image.

**Fix.** A migrated image is never current. So each configured node also counts as a possible member.

**Test.** `ceph/restore_prefers_migrated_image.py`.
