# DISK-17: one unreadable metadata copy stopped the service

**Found by.** An independent model's test of the disk and its tools.

**Symptom.** The start failed with EIO.

**Cause.** One read covered both copies.

**Fix.** Each copy is read separately, and written in whole pages, so that the repair needs no read.

**Test.** Its cases in `tests/regression`.
