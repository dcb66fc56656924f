# NODE-30: a TLS handshake with the disk service blocked its thread, and spun

**Found by** a profile of [DISK-26](disk-26-slow-restart-of-large-cluster.md), in which the disk threads used 72% of the CPU time.

**Symptom.** With a service that stalled after `NBD_OPT_STARTTLS`, `interlock events --timeout 2000` still ran after 15 s, and had
used 11.6 s of CPU time. In a node, the same thread renews the lease.

**Cause.** libnbd 1.14 repeats `gnutls_handshake` in a loop until it ends, even in its asynchronous calls.

**Fix.** No call on a disk thread waits for the network. `TlsTunnel` runs GnuTLS on buffers, and libnbd speaks plain NBD to it over a
socket pair, on the same thread. That also serves [API-37](api-37-chroot.md) and [OPS-2](ops-2-idle-connections.md).

**Failed attempts.** A tunnel thread, used only after a failed handshake, left the loop in the common path. A tunnel on the peers'
OpenSSL stream worked, but OpenSSL frees its state at `exit`, which would have brought API-28 back.

**Test.** `tests/regression/node/stalled_handshake_blocks_disk_thread.py`.

**Cost.** Two more copies of each transfer. Over loopback on 4 shared CPUs, 16 threads read 31,000 to 32,000 blocks of 8 KiB a second
(32,000 to 34,000 before), and 4 threads read 680 to 700 MiB/s (570 to 600 before). The library now links GnuTLS, which libnbd already loaded.
