# DISK-24: a restore replaced the image of a running service

**Found by.** An independent model's test of the disk service and the operator's tools.

**Symptom.** On a host without an image, a service that started during `restore` went on serving an empty one.

**Cause.** There was no file to lock, and the rename replaced whatever had appeared.

**Fix.** Without a locked target, the rename fails if the target exists. `backup` publishes its file the same way.

**Test.** Its cases in `tests/regression`, and `tests/test_disk_interruptions.py`.
