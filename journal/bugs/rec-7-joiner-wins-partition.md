# REC-7: a joiner wins a partition without a departure's locks

**Found by:** an independent model's test of suspected wrong answers.

**Symptom:** A joiner evicted the only member that knew a failed node's 5,000 persistent locks.

**Cause:** A joiner was established once it had the entries of the older members, without those of unrecovered
departures.

**Fix:** The registry is complete only with those too, or once a barrier shows that no member has them. If no member is
established, those with a complete registry decide a partition.

**Test:** `tests/regression/recovery/joiner_wins_partition_without_departed_locks.py`,
`JoinerWithoutLocksOfDepartureWinsNoPartition`.

**Cost:** That of [REC-6](rec-6-joiner-without-registry.md).
