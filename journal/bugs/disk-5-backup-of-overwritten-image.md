# DISK-5: `backup` saved an overwritten image

**Found by.** An independent model's test of the disk and its tools.

**Symptom.** The backup had a valid checksum, and lacked a durable write.

**Cause.** Snapshot reads bypassed the check of the flush stamp.

**Fix.** Every snapshot read is followed by that check, like any other read.

**Test.** Its cases in `tests/regression`.
