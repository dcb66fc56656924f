# A leave whose swap was lost stalled the members for half of `suspicion_timeout_ms`

**Found by** simulator seed 4000004204, with a suspicion timeout of 40 s. A node left while its disk was unreachable, and a request of another node then waited over 10 s without an error.

**Cause.** A request for the record was repeated after half of the suspicion timeout, or earlier only if a heartbeat showed a newer revision. The leaving node had stopped its engine, but still answered pings and wrote heartbeats. So no member saw a fault.

**Fix.** The reply to a heartbeat that was sent 2 s after the request proves the loss, and the request is repeated. With the default timeout nothing changes.
Treating a missing flush marker as a fault was rejected: it would refuse the requests instead of ending the delay.

**Test.** `RepeatsLostLeaveSoonDespiteLongSuspicionTimeout`, which failed on all 20 seeds before.
