# DISK-107: on `san`, a failed flush dropped confirmed writes of the lock log

**Found by** a model-run tester of the back ends.

**Symptom.** After the keeper's next failure, its successor found the log damaged.

**Cause.** A write was confirmed by a later flush. Another flush, of any host, could fail in between, drop the write, and consume the error.

**Fix.** Each write has `RWF_DSYNC`, and is then read back. The flag alone is not enough: for a LUN without FUA the kernel sends a write and a flush, with the same gap.
A new keeper flushes before it reads the log, so it never builds on a write that can still be dropped. On `local`, each description of the file gets the error,
and keeps it. On Ceph, a completed write is durable.

**Cost.** A write of the log and a stamp each take one more read, and FUA.

**Test.** `tests/regression/disk/san_confirms_write_after_failed_flush.py`.
