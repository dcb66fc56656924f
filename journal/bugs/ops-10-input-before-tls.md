# OPS-10: a connection without a key held 64 MiB

**Found** by an independent model's test of the operator tools. Eight connections made the disk service grow by 512 MiB.

**Cause.** nbdkit buffers a whole NBD option before it checks that TLS is required.

**Fix.** A connection may send 64 KiB before TLS. See [OPS-2](ops-2-idle-connections.md).

**Tests.** `tests/regression/operations/memory_before_authentication.py` and `test_disk_refuses_a_large_option_before_tls`.
