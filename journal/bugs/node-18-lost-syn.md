# NODE-18: a short outage of one node's disk path evicted it

**Found by.** An independent model's test of the core under packet loss.

**Symptom.** Outages of 0.66 to 0.75 s evicted the node, although the manual promises 750 ms.

**Cause.** After 500 ms of silence the channel connected again, still inside the outage. The kernel repeats a SYN after 1 s, and
the channel started its next attempt after another 500 ms, when the heartbeat was already stale.

**Fix.** The time from the end of an outage to a connection must not depend on the kernel's timer. `TcpConnector` starts 16 attempts
in one silence timeout, 31 ms apart by default. It keeps the earlier ones, so a longer round trip still connects.

**Test.** `tests/regression/node/short_disk_path_outage_evicts.py`.

**Cost.** Up to 16 sockets for each disk connection during an outage.
