# The audit charged a partition's stall to the crash before it

A fault of the checker. **Found by** a model's runs of the short audit on 4 CPUs beside 4 busy loops, in 3 of 11.

**Symptom.** `commit_recovery` reported 6.8 to 7.0 s after the crash, against a limit of 6 s.

**Cause.** The rate has recovered when it is at 90% for 2 s. The partition begins 3 s after the crash, and stops all commits for the suspicion timeout.
So any recovery of over about 1 s was dated after the partition's evictions.

**Fix.** The longest stall within a later fault is subtracted, if that fault may evict one of the measured survivors. Those three recordings now give 3.2 to 3.4 s.
The limit, the thresholds and the test's schedule are unchanged. So is every verdict when faults are further apart than the limit, as in `scripts/audit`.

**Rejected.** A gap of 8 s would separate the faults, but no fault would then meet a starting or demoted node.

**Test.** `test_stall_in_later_fault_of_a_survivor_is_no_recovery_time`.

**Review.** An independent model showed that the first form also excused a stall that never ended before the later fault. Commits must now have resumed in between.

**What remains** of TEST-2: the normal rate comes from the first seconds of the run. One run failed when the rate fell to a tenth for the rest of the run,
beside a compiler on the same CPUs of an overloaded host.
