# NODE-161: a master's grants got their receiver demoted

**Found by** [the sweep](../limits-sweep.md), which a model ran. It was not shown with real processes.

**Symptom.** One release granted a million conversions of one node, which was then demoted. No step took over 9 ms.

**Cause.** A grant or a notice costs its owner more than its master, and nothing slowed the master's slices. The pings waited behind the owner's backlog.

**Fix.** `SliceWindow` lets 16,384 locks be unconfirmed, and a `MemberBarrier` confirms them. That needs no new message. A full window still passes 500,000 locks a second, so a silent member stops nothing.

**Rejected.** A fixed rate alone would double the time for 50,000 waiters.

**Cost.** One barrier for each 8,192 sliced grants. While a member is silent, a queue of over 16,384 is granted more slowly.

**Test.** `StepWorkTest.GrantsAwaitTheirOwner`.
