# NODE-32: a pause during a disk outage gets a healthy node evicted

**Found by** simulator seed 1031000437.

**Symptom.** With a lease of 60 s, node 1 paused for 1.2 s, mostly during a disk outage. Just after it resumed, node 0 evicted node 2 for a partition.

**Cause.** The observation clock skips an outage, and only one longer than the lease restarted the observation. So node 1 counted as
running throughout, and the outdated report of node 2 about it counted as a broken link.

**Fix.** After a gap between two reads that exceeds half the suspicion timeout, no member counts as having run.

**Review.** With a limit of 250 ms, repeated disk stalls of 0.28 s delayed the decision of a partition from 2.0 to 5.4 s in a model's test.

**Test.** `PauseThatDiskOutageHidesIsNoPartition`. Without the fix, 14 of its 20 seeds fail.

**Cost.** After such a gap, a partition is decided up to half a suspicion timeout later, as it already was with the default lease.
Repeated gaps can delay it by seconds.
