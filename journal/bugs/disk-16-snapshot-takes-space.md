# DISK-16: a backup's blocks made writes fail

**Found by.** An independent model's test of the disk and its tools.

**Symptom.** Writes got ENOSPC until the backup had succeeded.

**Cause.** Only a failure to preserve a block ended the snapshot.

**Fix.** A write that lacks space fails the snapshots that hold any, frees their blocks, and is repeated.

**Test.** Its cases in `tests/regression`.
