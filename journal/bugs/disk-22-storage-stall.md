# DISK-22: requests waited without a bound while the storage hung

**Found by.** An independent model's test of the disk service and the operator's tools.

**Symptom.** With the image's file system frozen, a waiter had no reply after 15 s, and `status` reported nothing.

**Cause.** Heartbeats touch no device, so nothing counted as a failure.

**Fix.** A node whose oldest disk operation is 7.5 s old sends the stall notice, which ends waits at 8.5 s. `status`
reports `disk_stalled` from 5 s.

**Test.** Its cases in `tests/regression`.

**Cost.** As in any lasting failure, waits of 8.5 s for healthy holders end too.

Stopping the renewals instead was rejected: to meet the bound, an `fdatasync` of 2 s would have had to end every lease.
