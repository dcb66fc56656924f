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

**The rest.** A flood from a member's own address, or from hundreds of addresses, still displaced a handshake if it opened
the whole limit during one round trip. An address identifies no member, but the binder of a TLS 1.3 ClientHello does. The
invariant is now that a connection without the key never displaces a minority that has shown a valid binder. A majority of
them is displaced, because a ClientHello can be replayed. libnbd cannot send the binder first, so
`TlsTunnel` runs TLS for it. The operator client sends its preamble and the binder in one packet, and repeats a connection
that was closed before any answer.

**Limit.** A flood that fills the link or the kernel's listen queue is beyond any process. An eavesdropper who replays a
ClientHello gets the earlier rule, by address.

**Tests.** `tests/regression/operations/idle_connections_block_disk.py` and `tests/test_unauthenticated_connections.py`.
