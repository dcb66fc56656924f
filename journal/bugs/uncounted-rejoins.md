# `rejoin_count` omitted incarnations that were evicted during their start

**Found by.** CI: `test_losers_that_rejoin_while_the_partition_persists_displace_nobody` timed out.

**Cause.** The server counted only the fence events of its completion queue. A joiner in a partition now gets no lease, so it is
evicted while `Node::open` waits for one, before that queue exists. The join was repeated without being counted.

**Fix.** The joiner counts each attempt that ends with `fenced`. The test is unchanged.
