# The independent audit

## Problem

The simulator and `interlock check` were written with the engine's design in mind. The audit had to
test the promises without sharing their code or their assumptions, at 300,000 requests/s, also on
hosts whose clocks differ. It was designed from the requirements, the design contract, docs/ and the
public headers. Product source was read only to diagnose the findings below.

## Decisions

- **Sample by name.** 30 minutes are 540 million requests. Exclusion and order are properties of one
  resource, so every request on 1 row in 128 is recorded. That is about 4,500 requests/s with the
  other recorded parts. A table's locks are sampled singly, which is sound because a violation
  between two locks does not depend on the others.
- **Construct the answer for deadlocks.** Rebuilding the wait-for graph needs every request and one
  clock. Instead the bulk of the load cannot deadlock, so any victim in it is false, and that is
  checked for all requests. The cycles are scripted, so their victim count is known.
- **Coordinate through locks.** Cycles across nodes need a rendezvous. A side channel would have its
  own failures under partitions, so participants use a value block and a blocking notice.
- **Prove the fence with a beacon.** "A lock lasts until the fence" compares two hosts' times. It
  becomes causal if whoever receives the lock then reads a word that the old owner keeps writing.
- **Stream the histories to a tenth machine.** Records on a node would die with it, and records on the
  shared disk would stop in the very faults that matter.
- **Not built:** clock offsets estimated between hosts. Their error is about the 2 ms round trip, and
  most handovers take less.

## Does it detect anything?

Besides the planted histories in the tests, one run used a client that was broken on purpose: it
locked a private name in place of some counters, took some rows out of order, released 2% of its pages
and reported recovery before repairing. In 40 s at 1% of the peak the checker reported 1,204
`exclusion`, 24 `order`, 382 `booking_once`, 1,192 `value_current`, 597 `recovery_first`, 412
`retention`, 10 `outcome` and 8 `no_false_deadlock` violations.

## Findings

The one-host figures come from a 32-core machine that other work kept at a load average of 40 to 195.

1. **Throughput collapsed to 50,000 requests/s, with waits of 103 s: the workload's fault.** The first
   version locked the hottest row first. For four of the 400 longest recorded waits, the row had been
   without a holder for at most 34 ms, and single holders kept it for 11 to 17 s while they waited for
   other rows or the disk. Locking the hottest row last, a flatter head (rank 1,000 instead of 400)
   and less catch-up gave 280,000/s on the same seed. The three were not measured apart.
2. **Deadlocks took up to 2.5 s.** 7 of 1,970 cycles exceeded 2 s, at the peak rate and a load average
   of up to 195. The detector ran one slice per iteration of the event loop, so a slow loop stretched a
   round. Commit 685ff71, made independently, runs more slices when the loop is slow. With it the same
   seed gave at most 1.54 s in 3,729 cycles, but the load average was about 80, so that run does not
   isolate the fix.
3. **A 14 s disk outage delayed grants by 14 s.** docs/guarantees.md promised both that any failure
   ends a request within 10 s and that a lapsed lease delays grants. Requests without a timeout wait
   for the disk. A grant that is already in the completion queue when the lease lapses waits too, even
   past its timeout: 2 of 69,571 requests with a timeout or a cancel. The requirement bounds rebuilds,
   and an outage starts none, so the page now states this, and the checker extends a grant's limit by
   the outage. The product is unchanged.
4. **A deadlock took 2.27 s in a one-way partition that evicted 3 of 8 nodes. Open.** The cycle closed
   25 ms after the partition began. Eviction took 1.03 s, restoring the three masters' locks 0.94 s on
   the loaded host, and detection 0.33 s more. The docs promise 2 s through one node's failure, but the
   requirement says every cycle, so the check keeps the limit for partitions. In a run with 1.5 s
   between faults, one cycle also took 2.27 s where packet loss and a second fault were adjacent.
5. **Memory is not flat under repeated partitions.** In 17 minutes, long-lived processes grew
   from about 90 to 150 or 165 MiB, and a rejoin returned only part of it. A node that only witnessed
   170 departures at a fifth of the load stayed between 44 and 47 MiB after its first minute. Two
   115 s runs of 4-4 partitions compared glibc's defaults with `MALLOC_ARENA_MAX=1
   MALLOC_MMAP_THRESHOLD_=131072`. The node that was never evicted reached 151 MiB with the defaults
   and levelled off at 127 MiB with those settings, and rejoined nodes ended at 82 to 122 MiB against 74 to
   94. So the allocator retains a part, and the rest looks like the high-water mark of mastering twice
   the share. A small leak is not excluded, and no long run without faults was made.

   There were two causes. The heap kept a fenced incarnation's tables: a node that had just rejoined and
   mastered nothing still had 116 to 153 MiB. Commit c1ef5f3 maps pool chunks and large buffers directly,
   and in 100 s of 4-4 partitions a rejoined node was then back at 46 to 83 MiB. And mastership drifted
   to the oldest nodes, which commit 90004da ends; see [rebuild.md](rebuild.md).

## The 30-minute runs

Both ran on commit ca713b5; docs/audit.md has the figures. Two findings are open.

6. **Six deadlocks took 2.04 to 2.75 s on the separate machines. Open.** The report names five. Two closed
   during a graceful leave, whose rebuild took 1.37 s on those machines and was followed 1.6 s later by a
   rejoin of 1.58 s. Moving locked resources to a joiner has made that second rebuild longer. The other three
   closed with no node failure, so rebuilds are not the only cause. Across hosts the time is an upper bound.
   On one host the worst without a fault was 0.17 s. The unconfirmed guess is that a general round collects
   every wait, thousands of them behind DDL, in slices on a thread that is nearly saturated. To try: report
   only the waits of transactions that block somebody, and keep restored waits visible during a rebuild.

   Both were done, and three more causes removed; see [deadlock-bound.md](deadlock-bound.md).
7. **Memory still rose under faults.** Mastership is now even: one process held 245,000 to 255,000
   resources between faults throughout, yet went from 85 to 128 MiB, in steps. On one host the ratchet
   across rejoins is gone (90 to 117 MiB over 28 minutes), but one process of seven grew by 12%. Pools, name
   tables and the outbox never shrink, so a node keeps the peak of its worst partition. That this is the
   whole cause is not shown. It was not: stalled detection rounds were a second cause.
   [memory-return.md](memory-return.md) has the accounting, the fixes and a 10-minute run that passes.
