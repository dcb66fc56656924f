# DISK-11: a restore reverted keep-outs

**Found by.** An independent model's test of the disk and its tools.

**Symptom.** A kept-out node joined, and an admitted one did not.

**Cause.** The set came from the backup.

**Fix.** It comes from the newest record, as do drains and rejoin delays. See
[DISK-6](disk-6-restore-within-lease.md).

**Test.** Its cases in `tests/regression`.
