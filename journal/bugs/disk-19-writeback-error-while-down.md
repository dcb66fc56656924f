# DISK-19: a flush confirmed a write that was lost while the service was down

**Found by.** An independent model's test of the disk service and the operator's tools.

**Symptom.** The flush returned `ok`, and the block read as zeros.

**Cause.** The kernel's record of the error ended with the cached inode.

**Fix.** See [DISK-1](disk-1-lost-writeback-error.md).

**Test.** Its cases in `tests/regression`.
