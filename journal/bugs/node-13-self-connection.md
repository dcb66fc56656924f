# NODE-13: a node connected to itself on the disk's port

**Found by.** An independent model's test.

**Symptom.** With a port in the ephemeral range, the service could not restart after an outage.

**Cause.** The kernel selected the target port as the source of a reconnection. The socket, and then its TIME_WAIT state, kept the port.

**Fix.** The client compares its source with the target, and resets such a connection at once. The service already retries `bind` for 1 s.
Connections between nodes set `SO_REUSEADDR`, and so obstruct no listener.

**Test.** `tests/regression/node/self_connect.py`.

**Cost.** One `getsockname` per connection.
