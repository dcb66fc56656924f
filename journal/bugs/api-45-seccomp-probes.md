# API-45: under a seccomp filter, each disk thread forked the process

**Found by.** An independent model's test of the first fix of [API-37](api-37-chroot.md). No release has the bug.

**Symptom.** An embedded node with a large heap was evicted when it reconnected to the disk service.

**Cause.** Each disk thread tried `unshare` in a child process, and the split check starts such threads. A fork stops the
process's page faults while it copies the page tables.

**Fix.** The second fix of API-37 needs no `unshare`, so the probe is deleted. That of `sched_setattr` runs once per process.

**Test.** `tests/regression/api/seccomp_filter_breaks_disk_reconnection.py --count-forks` counts the forks, since an eviction needs
many GiB: 3 before the fix, and 1 after it.
