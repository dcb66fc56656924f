# API-37: an embedded node could not reconnect after `chroot`

**Found by.** An independent model's test.

**Symptom.** A restart of the disk service evicted the node.

**Cause.** libnbd takes a key only from a path, which is below `/proc`.

**Failed attempt.** Each disk thread called `unshare(CLONE_FS)`, and so kept its root directory. That left those threads
unconfined, failed under a seccomp filter that forbids the call, and caused [API-45](api-45-seccomp-probes.md).

**Fix.** A connection needs no path. `TlsTunnel` runs TLS with the key in memory, and
libnbd speaks plain NBD to it over a socket pair.

**Tests.** `chroot_prevents_disk_reconnection.py` and `seccomp_filter_breaks_disk_reconnection.py` in `tests/regression/api`.

**Cost.** See [NODE-30](node-30-blocking-handshake.md).
