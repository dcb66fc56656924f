# NODE-7: a shared disk outage evicted nodes with a long lease

**Found by** independent models' tests of the core and the operator tools. Three of four nodes lost the disk for 3 s, and were evicted.

**Cause.** An outage counted as shared only after a lease had lapsed, but eviction follows the suspicion timeout.

**Fix.** `get_outage_threshold()` limits that wait to 30% of the suspicion timeout, or two renewal intervals. It applies to the observer too. With
default timing it is still 300 ms.

**Test.** `LongLeaseOutageTest`, with leases from 750 ms to 60 s, and the two scripts of NODE-7.
