# DISK-20: `accept-image --format` skipped a fence agent

**Found by.** An independent model's test of the disk service and the operator's tools.

**Symptom.** EX was granted although the former holder's agent had failed.

**Cause.** The new record was empty.

**Fix.** See [DISK-6](disk-6-restore-within-lease.md).

**Test.** Its cases in `tests/regression`. The nodes wait for the failed one on a formatted replacement ([DISK-8](disk-8-two-copies.md)),
so the script keeps it out. It still fails on 0102b31.
