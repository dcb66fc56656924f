# TEST-1: six tests ignored every automatic demotion

Class 2. **Found by** a model's review of changed tests.

**Cause.** A busy host stalls nodes, and a stall must demote. The tests could not tell such a demotion from a needless one, so they ignored both.

**Fix.** `record_membership_events` runs a process that sends `PING` to each node every millisecond. It omits a demotion only if that process
measured a stall of 7.5 ms, the least that counts towards one, in the 2 s before it. A promotion is omitted, since its demotion was judged.

**Test.** `test_only_a_measured_stall_explains_a_demotion` shows that a real demotion without a matching stall is reported, and that a pause is measured.

**Cost.** None for the product.
