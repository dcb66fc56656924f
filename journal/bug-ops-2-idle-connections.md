# OPS-2: connections without a key blocked the disk service

**Found** by an independent model's test of the operator tools. 400 idle connections kept a node from joining, and added
400 MiB to the log in 25 s.

**Cause.** nbdkit 1.32 has no handshake timeout or connection limit. Without a free descriptor it spins on `accept`, and
logs each failure.

**Fix.** The preloaded plugin replaces `accept4`, `read` and `close`, and `HandshakeLimiter` bounds the number, age and
input of unauthenticated connections. Their errors have a rate limit, and obey `INTERLOCK_LOG_LEVEL=off`. Refusing
connections at the limit would keep members out, so a new one displaces the oldest of the IP address that has the most.
The peer port and the operator endpoint were bounded, but displaced the oldest of any address; they now use the same
rule. The metrics endpoint has no key, and keeps its bounds. File permissions protect the node socket.

**Limit.** A flood from a member's own address, or from hundreds of addresses, displaces a handshake if it opens the
whole limit of connections during that handshake. The member then tries again. Open connections are never displaced.

**Tests.** `tests/bugs/operator/idle_connections_block_disk.py` and `tests/test_unauthenticated_connections.py`.
