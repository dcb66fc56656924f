# DISK-118: with `local`, a fenced node read its successor's bytes

**Found by** a model-run tester of the back ends.

**Symptom.** A holder of PR that was paused before its `pread` got `ok` and a later write.

**Cause.** The fence table was checked only before a read, and a fence waits only for writes.

**Fix.** It is checked after the read too. The disk service and Ceph check the fence where they read.

**Cost.** None.

**Test.** `tests/regression/disk/local_read_passes_fence.py`.
