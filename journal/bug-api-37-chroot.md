# API-37: an embedded node could not reconnect after `chroot`

**Found by.** An independent model's test.

**Symptom.** A restart of the disk service evicted the node.

**Cause.** libnbd takes a key only from a path, which is below `/proc`.

**Fix.** Each disk thread calls `unshare(CLONE_FS)` at its start, and so keeps its root directory.

**Test.** `tests/bugs/operator/chroot_prevents_disk_reconnection.py`.

**Cost.** `chroot` does not confine those threads. Under a seccomp filter that forbids the call, the bug remains.
