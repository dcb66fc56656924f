# The independent audit

## Problem

The simulator and `interlock check` were written with the engine's design in mind. The audit had to
test the promises without sharing their code or their assumptions, at 300,000 requests/s, also on
hosts whose clocks differ. It was designed from the requirements, the design contract, docs/ and the
public headers. Product source was read only to diagnose the findings below.

## Decisions

- **Sample by name.** 30 minutes are 540 million requests. Exclusion and order are properties of one
  resource, so every request on 1 row in 128 is recorded. That is about 6,000 requests/s with the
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

## Prefetches, read-ahead and overload

These came after the first 30-minute runs. Their promises are that a prefetch changes no outcome and no
order, that a prefetched release is still visible once acknowledged, and that overload refuses only new
transactions.

- **Prefetch under the existing checks.** Half of the recorded rows, bookings and episodes prefetch first,
  and then sleep for up to 150 ms. Only counters without a value block can be reserved in EX, so 8 such
  counters were added, and the disk proves their exclusion.
- **Pairs of values.** A scan only reads, so no counter repeats if its lock is wrong. Writers therefore store
  one value in two blocks. My first version had 3 cases in 12,020 reads, because the values expired
  between uses; NL locks now keep three quarters of them. A client that skipped 2% of the second writes gave
  10 violations in 1,096 cases.
- **Overload on a second queue,** with names whose home is the node itself. Overloading the main queue would
  have cost the load that the slow machines lack. The queue is polled ahead of the client's other timers,
  or their lateness would count as the library's.

A temporary record showed whether the features were in use. Of the requests that followed their prefetch by
1 to 100 ms, 99% were granted within the call for episodes, 75% for rows, 29% for counters, and none behind a
queue. So were 57% of the blocks with no explicit prefetch. Without any prefetch it was 7 to 12%, about the share
of local masters. An earlier 10 s sample had far lower shares, and only 22% of table locks instead of 97%. I
guess that new transactions were being held on a busy host, but its records were overwritten. Whether the
send thread ran was not recorded.

With all 8 nodes confined to 3 cores, 23% of the sampled transactions were refused while the rate still read
306,000/s, because a refused request counts. The report now prints that share. Every check passed in that run.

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
4. **A deadlock took 2.27 s in a one-way partition that evicted 3 of 8 nodes.** The cycle closed
   25 ms after the partition began. Eviction took 1.03 s, restoring the three masters' locks 0.94 s on
   the loaded host, and detection 0.33 s more. The docs promise 2 s through one node's failure, but the
   requirement says every cycle, so the check keeps the limit for partitions. In a run with 1.5 s
   between faults, one cycle also took 2.27 s where packet loss and a second fault were adjacent.

   The cause was that a wait stayed invisible to detection from its master's departure until the end of
   the rebuild. Commit 8f53a14 finds cycles on frozen resources; see [deadlock-bound.md](deadlock-bound.md).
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

## The first 30-minute runs: failed

Both ran on commit ca713b5, with 553 and 566 million requests. No safety check failed, but two others did.

6. **Six deadlocks took 2.04 to 2.75 s on the separate machines.** The report names five. Two closed
   during a graceful leave, whose rebuild took 1.37 s on those machines and was followed 1.6 s later by a
   rejoin of 1.58 s. Moving locked resources to a joiner has made that second rebuild longer. The other three
   closed with no node failure, so rebuilds are not the only cause. Across hosts the time is an upper bound.
   On one host the worst without a fault was 0.17 s. The unconfirmed guess is that a general round collects
   every wait, thousands of them behind DDL, in slices on a thread that is nearly saturated. To try: report
   only the waits of transactions that block somebody, and keep restored waits visible during a rebuild.

   Both were done, and three more causes removed: rebuilds ran one slice per iteration of a slow loop, rounds
   with all members could starve, and a rebuild changed the versions of waiting requests. No trial reproduced
   a cycle over 2 s, so which cause these six had is unknown. See [deadlock-bound.md](deadlock-bound.md).
7. **Memory still rose under faults.** Mastership is now even: one process held 245,000 to 255,000
   resources between faults throughout, yet went from 85 to 128 MiB, in steps. On one host the ratchet
   across rejoins is gone (90 to 117 MiB over 28 minutes), but one process of seven grew by 12%. Pools, name
   tables and the outbox never shrink, so a node keeps the peak of its worst partition. Stalled detection rounds,
   each with its own tables on the heap, were a second cause. Pools now hand out the lowest index and discard
   free pages, and large tables are mapped by themselves; see [memory-return.md](memory-return.md).

## The second 30-minute runs: passed

Both ran once on commit ecb3a76, at the same time, with the same fault seeds as before and the larger
workload. They found no violation.

The host has 32 cores; its load average was 43 to 60 for the first four minutes and about 14 afterwards. The machines
are virtual, with 4 cores each, about 80 to 90% busy, and a round trip of about 3 ms.

| | One host | 8 machines and the disk's |
|---|---|---|
| Duration | 1,811 s | 2,050 s |
| Requests; median rate between faults | 556 million; 305,253/s | 608 million; 303,581/s |
| Sampled transactions that got `retryable` | 39 of 844,065 | 437 of 948,578 |
| Faults | 135, of 18 kinds | 97: the same except `total_crash`, plus clock steps, and power loss on a node, on the disk's machine and on all machines |
| Exclusion | no violation in 9,655,460 holds | no violation in 10,131,942 holds and 374,448 value increments |
| Bookings repeated or lost | 0 of 468,223 | 0 of 446,809 |
| Unequal values in a pair | 0 of 532,778 | 0 of 530,672 |
| Locks lost early, or writes after a fence | 0 in 963,452 try-locks and 141 recoveries | 0 in 820,051 try-locks and 96 recoveries |
| Requests overtaken | 0 of 1,038,007 | 0 of 1,279,844 |
| False or second victims | 0 in 57,419 episodes | 0 in 54,107 episodes |
| Worst deadlock resolution | 1.60 s of 47,230, under packet loss; 0.06 s with no fault | 1.11 s of 42,727, in a pause; 0.22 s with no fault |
| Worst delay during a rebuild | 1.64 s, in a second fault | 1.76 s, in a 4-4 partition |
| Worst delay in a disk outage | 11.5 s | 11.2 s |
| Wrong refusals in deliberate overloads | 0 of 97,615 requests; 45,842 new transactions were refused | 0 of 108,202; 50,475 |
| Evictions without a fault | 0 of 98 | 0 of 52 |
| Memory of the oldest process, by minute | 82 to 106 MiB, ending at 86 | 75 to 92 MiB, ending at 92 |
| Largest memory growth; the limit is 10% | 6%, among 7 processes | 7%, among 5 processes |
| Every other check | no violation | no violation |

| | ca713b5, one host | ecb3a76 | ca713b5, machines | ecb3a76 |
|---|---|---|---|---|
| Worst deadlock | 1.44 s | 1.60 s | 2.75 s | 1.11 s |
| Worst rebuild delay | 1.57 s | 1.64 s | 3.99 s | 1.76 s |
| Largest memory growth | 12% | 6% | 29% | 7% |

What these runs do not show:

- **That the fixes alone removed finding 6.** The machines were other ones, and their speed varies. A leave
  delayed requests by at most 0.49 s, where its rebuild had taken 1.37 s.
- **That memory stops growing.** The medians by third were 84, 87 and 86 MiB for the oldest process on one host,
  and 83, 87 and 87 on the machines. But another process there had 81, 83 and 89.
- **Rare races.** The first fix of finding 4 let an evicted node's grant overtake a queued request. The fault
  suite found that, in 2 of 40 runs. Seven short audits of code with that bug, with 4 partitions of 3 or 4 nodes among
  them, had passed.

The fix of that race delays `queued` on a frozen resource, and the audit counts a cycle from its last `queued`.
To exclude that this hides time, rings, conversions and joined cycles were also timed from each request's
submission to its outcome, taking the shortest in each cycle. The worst was 1.65 s on one host and 1.11 s on the
machines. No cycle needed the longer limit that the check allows under packet loss and multiple faults.

## Slow and partial faults

Those runs passed, and other checks then found wrong grants and stalls. The audit had tried only clean failures, and
had adopted two exceptions from the docs: a disk outage extended the 10 s bound, and multiple faults the 2 s bound. Both
exceptions are gone. It has 15 more kinds of fault, blocking threads that lock in random order, and attached processes.

- **Delay one path, by any amount.** The test kernel has no netem, and wirefilter delayed a whole host. A relay between
  TUN devices now carries only the routes in question.
- **Every request's first answer.** A client records any request that had neither `queued` nor an outcome for 2 s, so the
  bound is checked without sampling.
- **Order without `queued`.** The old check began at that event, so a request that waited on its own node was invisible.
  The limit of 2 s is my choice: it exceeds an eviction with its lease wait, during which a name can have no master.
- **Commit rate.** The check covers a fault's survivors, because an evicted node waits on purpose before it rejoins. The time
  for all nodes is printed beside it. The usual rate needs seconds without a fault, so `--gap` should be 5 or more.

### Findings

They come from about 20 runs of 15 to 230 s, most at 20 to 30% of the peak. Other work kept the host's load average between
10 and 140. No run broke exclusion, retention, fencing, durability or the order of queued requests, and one run under
ASan and UBSan reported nothing.

8. **False deadlock victims: 32 in a 16 s run with a slow disk, and some with no fault.** A release waited for an unrelated
   asynchronous write, while the transaction's next request did not. So the detector saw a lock that the application had
   released. The rings that open just before they would close found it. Fixed in b78a4bc.
9. **Answers after up to 13 s in a disk outage.** Commit 6014f49 bounded the requests in the engine, which left 622 in two
   outages: grants that were already in a completion queue, and acknowledged down-conversions. Commit b78a4bc left 99 in one
   outage, behind stalled writes. With a48a150 the worst of three outages was 7.8 s.
10. **Listing 22,000 retained locks took from 50 ms to 1.8 s, and recoveries up to 3.5 s.** I first suspected the masters'
    scans. The cause was one blocking round trip to the engine thread for each lock. Fixed in 414d290.
11. **Load control lets later requests pass.** It holds a transaction's first request on its own node, where it has no queue
    position. Requests submitted up to 4.97 s later were granted first. Such leads appeared in a disk outage, and whenever
    a slow recovery or a stalled client made load control close.
12. **A slow recovery can stall unrelated transactions.** At the peak, commits fell below 1% in two cases. In one, a node
    crashed 50 ms after another's promotion, and new names stayed frozen for the 3 s of the handler. In the other, my handler
    blocked its client's only polling thread for 4.5 s in the listing above, and load control closed on every node. Commits
    were back at 90% after 4.6 and 3.5 s, at a load average of 55.
13. **Two deadlocks took 2.2 and 3.0 s through a node whose peers were 0.6 s away.** That node stays a member, and a round needs
    four round trips to it. Round trips of 0.16 to 0.35 s, and of 0.9 and 1.2 s, gave no case over 2 s. To try: evict a demoted
    member whose round trip stays above a quarter of the bound.

### The 10-minute run

The first attempt, on 2d09c6a, stopped after 189 s and 13 faults, because a renamed helper method had become a kind of fault.
Its record had no wrong grant or victim, at a load average of up to 49. It had 5 requests overtaken by up to 2.4 s after TCP resets,
commits that took 4.3 s to recover from a 4-4 partition, and 1,847 `admission` violations. Of the sampled transactions 4.7%
were refused, some between faults; the run on ecb3a76 had 39 refusals in 844,065.

The second attempt, on 994d8f3 with the same seed, is below. It does not show that memory levels off. In the 15
processes that ran for over 3 minutes, the median of the last third was from 25% below to 61% above that of the middle third,
with partitions and rejoins throughout. No run with the new faults was made on separate machines.

## The run on commit 994d8f3

One run of `--duration 600 --seed 1` on commit 994d8f3, built with `-O1`. **It found no wrong grant, lost lock, lost write
or wrong victim. It failed two checks: `submission_order` and `admission`.** The host has 32 cores and also ran the test
suite; its load average was 43 at the start and 24 at the end.

| | Result |
|---|---|
| Load | 612 s and 205 million requests; 343,291/s and 2.2 million resources between faults |
| Faults | 42, of all 33 kinds |
| Exclusion | no violation in 4,675,347 holds and 127,936 value increments |
| Bookings repeated or lost | 0 of 141,126 |
| Locks lost early, or writes after a fence | 0 in 301,722 try-locks and 51 recoveries |
| Queued requests overtaken | 0 of 381,821 |
| Requests overtaken by one submitted over 2 s later | **88 of 4,449,989**, by up to 4.1 s; by up to 0.57 s with no fault |
| False or second victims | 0 in 17,012 episodes and 4,211,749 other cases |
| Worst deadlock resolution | 0.67 s of 13,802, under CPU starvation; 0.18 s with no fault |
| Worst delay that the 10 s bound covers | 7.9 s in a disk outage; 7.6 s under a slow recovery handler |
| Longest stall, below half of the usual commits | 13.1 s in a disk outage; 6.5 s under a slow recovery handler; 4.2 s under CPU starvation |
| Survivors' commits back at 90% after a fault | within 0.8 s |
| The same for all nodes | within 1.1 s; 5.3 s after `total_crash` |
| Sampled transactions that got `retryable` | 10,079 of 647,395 |
| Refusals outside a fault or a deliberate overload | **531 of 37,252** |
| Evictions or exits without a fault | 0 of 70 incarnations |
| Largest process | 240 MiB |
| Memory growth | not checked, since no process ran for 10 minutes |
| Every other check | no violation |

- **`submission_order`.** [Load control](../docs/internals/flow-control.md#lock-thrashing) holds requests on their own node, where they have no
  queue position. Of the 88, 80 were submitted while another node was starved of CPU, 6 in a disk outage, and 2 beside a slow
  disk path.
- **`admission`.** Four nodes still refused new transactions 3 to 5 s after the restart from `total_crash`. The check allows 3 s.

### Its workload

| Part | What each node does |
|---|---|
| Transactions | 5,000 sessions lock one of 4 tables in CW or CR, and 3 of 2 million Zipf-distributed rows in any mode, with PW to EX conversions, try-locks, timeouts and cancels. The order of locks admits no cycle. |
| DDL | About every 5 s some node requests EX on a hot table, which has up to 5,000 holders. Four holders then convert to EX at once. |
| Episodes | Rings of 2 to 4 transactions on random nodes, conversion deadlocks, cycles through a joined transaction, long chains, rings that open just before they would close, queue order scenarios, and handovers to another node's try-lock. |
| Bookings | Increment one of 40 counters in two durable writes, and copy 32 of them to the value block. A recovery handler repairs or adopts half-written ones, and sometimes releases retained locks early. |
| Seats | 8 threads use the blocking calls. Each locks a table and then 3 of 256 seats in random order, so it can deadlock. |
| Pages | Holds 250,000 locks throughout in EX, PR or persistent PR, and try-locks those of other nodes. |
| Cached locks | Keeps 16 shared names until a blocking notice. |
| Scans | Locks 8 to 32 consecutive blocks of 512 in CR, CW or PR, while writers update pairs of them. Both use try-locks, timeouts and cancels. |
| Overloads | About every 5 s, polls a second completion queue slowly for 400 ms, and starts transactions on it. |
| Probes, beacon | Uncontended requests, and a durable write every 50 ms. |

Node 0 is `interlock node` with two attached clients. The second repeats the transactions, seats, scans, cached
locks and probes, which adds an eighth to the rate. Every other client embeds its node.

One row, page and table lock in 128 is recorded, and so is every unexpected outcome and all of the
other parts, except the episodes' mailbox locks and the backlog of an overload. The waiters behind DDL
are granted in slices, and the send thread runs whenever a node decides so; neither needs a workload.

### Its faults

| Kind | Fault |
|---|---|
| `crash`, `leave`, `replacement` | A node is killed, leaves gracefully, or vanishes with its host. It then starts again. |
| `pause`, `short_pause` | A node stops for 0.9 to 4 s, or for at most 0.6 s. |
| `flapping_pause`, `rolling_pauses` | 12 stops of 20 to 400 ms, of one node or of random ones. |
| `attached_crash` | An attached process is killed 6 times, and its node keeps running. |
| `crash_loop` | A node is killed 8 times, 50 ms to 1.2 s after each start. |
| `slow_handler`, `dying_handler` | After a crash, the recovery handler takes 2 to 14 s, or its process dies before or after the repair. |
| `drain_loop`, `fault_while_drained` | Nodes are drained and undrained repeatedly. Or one is drained, and it or another crashes, leaves or stops. |
| `fault_in_demotion` | A node stops, and 10 to 250 ms later another crashes, leaves or stops. |
| `cpu_starvation`, `descriptor_limit`, `application_stall` | A node shares one core with 12 busy loops, can open no descriptor while another restarts, or does not poll its queue for up to 4 s. |
| `second_fault` | A second node crashes or stops within 0.4 s of a crash. |
| `even_partition`, `uneven_partition`, `one_way_partition`, `single_link`, `disk_link` | 4-4, 5-3, one direction, one pair of nodes, or one node from the disk. |
| `packet_loss`, `flapping_link`, `connection_reset` | Up to 10% loss, 10 outages of one node's link of up to 300 ms, or TCP resets. |
| `packet_delay`, `slow_disk_path` | One node's round trip to its peers or to the disk is one of nine values from 20 ms to 1.2 s. |
| `slow_disk`, `disk_pause`, `long_disk_pause`, `disk_restart` | The disk runs a tenth of the time, stops for up to 10 s or for 11 to 14 s, or is killed. |
| `total_crash` | Every process is killed. |

## SQLite, tokens, sockets and three more faults

The audit gained a SQLite seller on each node, socket sessions, two token checks, the 2% memory check, and the faults
`memory_limit`, `replaced_image` and `volume_rollback`. The sellers share the disk with the counters, which moved to its last
2 MiB. A second cluster for SQLite would have been simpler, but would not have had the peak load.

14. **A graceful leave lost a confirmed SQLite commit.** In 325 s on separate machines, commit 12f5b68 lost 1 of 8,367 and
    corrupted an index, while every safety check of the locks passed. The run had power losses, but the commit preceded them: it
    was confirmed 0.1 s into another node's leave. A leaving master handled releases and dropped updates. SQLite writes a page's
    version in a conversion from EX to CR, and then releases. So the master saw no writer and handed the earlier value over as
    valid, and the next writer used the old page. The audit's own writers put their values in releases, or keep the lock after a
    down-conversion, so only SQLite found it. Commit e562011 applies the update's value.

    | `--nodes 4 --load 0.02 --duration 300 --gap 1 --faults leave`, sellers without a pause | e9fc0c6 | e562011 |
    |---|---|---|
    | Leaves | 135 | 135 |
    | Confirmed commits lost | 2 of 48,131 | 0 of 49,736 |
    | Seats sold twice | 3 | 0 |

15. **A demoted node's request was overtaken by one submitted 4.7 s later.** It had no `queued` event yet, because its resource
    was frozen for 6 s. A new master orders by age only the requests of the serving members. It was 1 of 2,431,754 requests, in
    521 s of commit e3fd54d at a load average of up to 106, and is not fixed; see [takeover-order.md](takeover-order.md).
    That run also had 6 deadlocks of up to 4.1 s, waits of over 30 s, 1,161 `admission` violations and 16 slow recoveries of the
    commit rate, mostly while under 8% of the CPU time was idle. It ended early, when `interlock drain` timed out.
16. **A departed node's unused prefetch fails a try-lock.** The reservation is retained like a lock, after an eviction and also
    after a leave with write locks. The first is unavoidable. The check now permits both, and counts them as `retained_prefetch`.
    To try: return the reservations before leaving.
17. **A rollback of the image and its state file stops every node.** That is safe, but nodes do not resume when the right image
    is back.

### The runs on commit e562011

| | 8 four-core machines and the disk's | One 32-core host, `--duration 0 --gap 5` |
|---|---|---|
| Load | 1,810 s; 474 million requests | 351 s; 115 million requests |
| Faults | 110 of 35 kinds, with 15 power losses | one of each of the 36 kinds |
| Incompatible holds | 0 of 10,060,727 | 0 of 2,559,729 |
| Bookings, SQLite commits lost or repeated | 0 of 313,536; 0 of 35,264 | 0 of 86,058; 0 of 16,251 |
| Locks lost early; writes after a fence | 0 in 469,130 cases; 0 in 123 | 0 in 156,539; 0 in 52 |
| Queued requests overtaken | 0 of 993,474 | 0 of 206,214 |
| False or second victims | 0 in 31,733 episodes | 0 in 9,145 |
| Worst deadlock time | **3.5 s** once, in a stall of the victim's thread; 1.2 s in other faults | 0.9 s |
| Worst delay, in a disk outage | 8.3 s | **10.1 s; 10 requests exceeded 10 s** |
| Worst stall of commits, in that outage | 13.7 s | 12.4 s |
| Commits not back at 90% within 2 s | **12 of 97 faults, up to 4.9 s** | **1 of 34, 3.0 s** |
| Memory growth in the last third | **6.4%** | too short to check |
| Transactions that got `retryable` | 2.0% | 1.4% |
| Other checks | passed | passed |

The machines ran commit e9fc0c6 for the first 8 minutes. Two volume rollbacks stopped their nodes, as intended, and the test
restarted them only after 458 s in all. The table omits the commit rate in those gaps, which fails 4 more cases. The restarts also
leave open whether memory levels off.

On one host, the outage began 5 s after a restart of the whole cluster, and the worst request was already waiting. Commits took
up to 17.7 s to return to 90% after such a restart, that outage included. The check covers only faults with survivors.

The script for the separate machines did not restart the nodes after two
volume rollbacks, for 159 and 299 s. So 26 of the 110 faults hit a cluster with most nodes down, and no process lived for 10 minutes.

18. **Commits take up to 4.9 s to return to 90%,** also on machines that run nothing else. It followed 10 kinds of fault. In one
    crash, the takeover took 2.1 s and the promotion 0.5 s, while the restarted node took 250,000 locks again. Which part costs
    most was not measured.
19. **The memory of all processes rose from 1,724 to 1,835 MiB** between the middle and the last third. Both contain a restart, so
    this shows neither a leak nor its absence. The largest process had 409 MiB, against 240 on commit 994d8f3.
20. **One deadlock error of 23,349 arrived after 3.5 s.** The audit had blocked the victim's polling thread for 3.50 s of that time.
    The checker subtracts such a stall only on one host, and was left unchanged.
21. **Ten requests on one host ended after 10.0 to 10.1 s.** The worst was queued after the restart from `volume_rollback`, and a disk outage
    began 5 s after that restart. The product counts its bound from the failure, and the audit from the submission. Not fixed.

## Hashed names, orphans, and one schedule for all machines

The audit now hashes its names, and has checks for orphans, compatible requests and values under a PR lock. A leave no longer
waits for open updates, a client ends its transaction after a refused write, and node 0's recovery handler is an attached process.
There are 47 kinds of fault. The SQLite sellers had been ignoring `--mode` and `--pause`.

| Rule | Before | Now |
|---|---|---|
| Lead of an overtaking request, with no fault | 2 s | 0.25 s |
| Whose request may be overtaken by more | any node that the fault may evict | only one that is cut off from its peers |
| Write locks after a node's leave | not checked | retained until the recovery |
| A stall of a deadlock's victim | subtracted only on one host | also across machines |
| A cycle whose first request ended before its last was queued | counted as unbroken | never closed |

**Machines.** The last run's fault script was separate from the audit, and wrong. Now every machine runs the same fault code with
the same seed, and performs only its own steps, at fixed times. That also replaced the collector. A process that exits without a
fault is recorded and restarted, so one violation no longer ends a run. The first trial lacked a Python module, and in the second,
creating the databases took longer than its 2 s. Reading them under load took over 20 s, so a node beside the disk does that at the end.

**The checker** took about 60 s for 2.3 million requests. Processes that divide the names among them take 18 s.

### Findings

22. **A killed attached handler's successor could not subscribe.** It got `invalid_argument` 1.5 s after the kill, once, while its
    node was the only master. The likely cause is that a node closes a dead client only after it has run all its submissions.
23. **An attached handler may not repair after `complete_recovery()`,** as the manual advised, since its adopted locks end with it.
    This came from reading, and the audit's attached handler repairs first.
24. **A demoted PR holder read its own value as invalid,** 7 times in 54,891. Its new request reached the new master before its
    restored lock. That is the documented window of a demoted holder, so the check permits it during that rebuild only.
25. **With 222,000 persistent locks, a partition stalled all commits for 23 s.** The handlers had finished after 4 s. But a departure
    keeps all its locks until its persistent ones have become orphans, which took 9 to 17 s more. No member is promoted meanwhile,
    while the remaining masters were demoted as slow. The same five faults on 8 machines:

    | Persistent locks per node | 27,778 | 278 |
    |---|---|---|
    | Worst stall | 22.9 s | 2.7 s |
    | Commits back at 90% | 20.9 s | 0.8 s |
    | Sampled transactions refused | 18% | 0.3% |
    | Largest process | 469 MiB | 162 MiB |

    I first blamed the barrier after each 1,024 inherited locks. A profile then showed the recovering node's engine at 85% in
    `list_orphans`: each slice of a purge by prefix visited every live persistent lock with that prefix.

### The 30-minute runs on commit 6eefeb3

Their table ends this section. Finding 22 was fixed in 57eebc0, and did not recur. With 2af3077, the five
faults of finding 25 gave a stall of 6.3 s, a recovery of 4.6 s and 0.3% refusals. Commit 8e66941 was not measured by itself on
machines. The workload kept its 222,000 persistent locks; the run with 2,200 is an addition, on other machines. The records were
copied between the machines instead of being shared. No 32-core host was free, so the one-host run had a fifth of the peak.

26. **Recovery is still slow with many persistent locks.** The worst were 22.6 s after dropped large packets, and 17.0 s after seven
    evictions in a row. Of the 1,008 refusals that came over 3 s after a fault, 1,006 overlapped a logged rebuild, where the requirement
    permits them. The other two, for an attached process on its overloaded queue, were not analysed. The check is unchanged.
27. **A process's memory does not level off.** The only one that spanned both thirds went from 389 to 554 MiB. The sum passes only because
    processes restart. In a short run, a node that rejoined empty kept 273 MiB, against 43 with few persistent locks, so I suspect that
    the heap retains the registry's nodes. A leak is not excluded. With 2,200 persistent locks, two processes grew by 14 and 19%, while the
    oldest stayed between 115 and 156 MiB.
28. **Dropped large packets evicted a healthy peer, twice on one host.** Only one of the faulty node's links counted as silent, and its
    peer had the higher ID. Not fixed.
29. **A later request of the same node passed an unqueued one,** by 0.26 and 0.34 s, during rebuilds. The one that I traced was
    submitted 7 ms after a promotion. Not fixed.
30. **Four `outcome` violations were the schedule's.** Three times `interlock drain` found a rebuild unconfirmed, as another machine had
    already begun the next step; 67baec1 waits for it. One power loss came 13 s late, after a plain kill in its place.

A run of 567 s on 67baec1, with `--gap 6` and 222,000 persistent locks, had no safety violation either. Its worst deadlock took 1.55 s, and 17 of 42
recoveries took up to 30.7 s. Five sellers exited at its start, because their tables did not exist yet after the schedule's 12 s.

Two 6-minute runs of e8e1b34 had 26 faults each. That with 2,200 persistent locks passed. That with 222,000 had 11 slow recoveries and
420 late refusals. A 3-minute run of a3b7c26 had one slow recovery in 12 faults, and no other violation.

| Commit 6eefeb3 | 8 machines and the disk's | The same, `--persistent-interval 900` | One 8-core host, `--load 0.2` |
|---|---|---|---|
| Persistent locks | 222,000 | 2,200 | 44,000 |
| Requests | 572 million | 605 million | 129 million |
| Faults; kinds; power losses | 112; 47; 5 | 112; 47; 5 | 125; 44; 0 |
| Incompatible holds | 0 of 13.3 million | 0 of 14.0 million | 0 of 14.9 million |
| Lost bookings or SQLite commits | 0 of 434,802 | 0 of 454,599 | 0 of 541,935 |
| Queued requests overtaken | 0 of 1.3 million | 0 of 1.4 million | 0 of 1.2 million |
| Others overtaken beyond the limit | **2, by up to 0.34 s** | 0 | 0 |
| Worst deadlock time | 0.97 s | 0.76 s | 0.39 s |
| Worst delay of an answer | 8.2 s | 8.1 s | 8.1 s |
| Longest wait in a queue | 14.8 s | 12.0 s | 10.0 s |
| Worst stall of commits | 18.8 s, after 7 evictions | 12.9 s, disk outage | 12.1 s, disk outage |
| Commits not at 90% within 2 s | **19 of 109 faults, up to 22.6 s** | **2 of 109, up to 3.4 s** | 0 of 123 |
| Refusals over 3 s after a fault | **1,008** | 0 | 0 |
| Healthy nodes evicted | 0 | 0 | **2** |
| Total memory, last against middle third | +1.1% | −3.3% | −3.9% |
| Long-lived processes that grew over 10% | **4 of 4** | **2 of 4** | **4 of 5** |
| Largest process | 622 MiB | 314 MiB | 173 MiB |

## Four more checks, and a schedule without races

A comparison of the requirements and the guarantees with the checks left four promises uncovered. Each has a planted violation now.

| Promise | Check |
|---|---|
| NL and down-conversions never queue, and a down-conversion never fails. | `immediate_grant` |
| A holder is told the blocked mode once, and again only after a change of master. | `blocking_notice` |
| A new or invalidated value reads invalid. | `value_invalid` |
| No transaction ID is reused, even after a cold start. | `transaction_id_once`, on each client's first 256 |

A third of the blocking transactions now convert from PR to EX, because a session can use an upgrade right without the engine. Half of those
conversions took under 4 µs, so they reach that path.

The fixed wait for the SQLite tables is gone: each seller creates its database if it is missing. A power loss has a window of 7 s
instead of 2 s, and a drain 4 s. The schedule for machines was rehearsed in network namespaces, with a kill of each host's
processes for a power loss.

Two 6-minute runs with every kind of fault, at 5% and 15% of the peak, failed only by finding 28. Commit 8454441 followed them.

### The 30-minute runs on commit 6d04564

[The audit page](../docs/audit.md#results) has their table. Each ran once, with seed 1 and 222,000 persistent locks: one host with `--duration 1800`,
and the machines with `--duration 1792`, which gave 1,808 s. Between faults both reached about 345,000 requests/s. The host's load average was about
37 on 32 cores. The virtual machines were about 85% busy, with a round trip of 3 ms, and the disk's had 2 cores. Their records were copied instead of shared.
Every step of both schedules succeeded, and no healthy node was evicted.

31. **One deadlock took 2.2 s,** through a node with a round trip of 0.6 s. It closed 60 ms after that delay was requested, and the node was demoted 0.16 s
    later. The manual expects the bound to hold up to 0.9 s. The guess is that detection first had to replace that node as its resolver. Not fixed.
32. **Commits still return slowly after about one fault in seven.** The worst case of each run was `attached_handler_crash`, with its seven evictions and
    three crashes. All others took at most 7.9 s, most after partitions, second faults and leaves. On one host a short pause, a disk restart and TCP resets
    also took 4 to 5 s once. The causes were not analysed. The first faults follow each other after 10 s, so their times, and the 32 s after the total
    power loss, can include the next fault.
33. **Late refusals come in bursts:** one on the host, in the recovery after those seven evictions, and three on the machines.
34. **Unqueued requests are still overtaken.** All six on the machines were passed from their own node by 0.26 to 0.33 s, as in finding 29, despite 1c4c8c8 and
    fd0b26d. On one host, where nodes can be compared, 17 of 18 were passed from another node. Three exceeded 2 s, and the others at most 1.04 s.
35. **Memory now levels off.** The only process that spanned both thirds had medians of 181.0 and 179.8 MiB, on the machines. Two shorter-lived
    ones there grew from 169 to 193 and from 185 to 219 MiB. The largest process had 370 MiB, against 622 before, and 338 on one host.

### The upgrade from abe284a

At 9356e48, which has the same product code, three nodes of abe284a wrote 16 MiB and evicted one node. After a full stop, the programs of the extracted
Debian package started on those files, and every byte and the event history were there. Against that package and the wheel, outside the
checkout, that commit's C example, five C++ examples and its manual's Python examples ran unchanged. Its ticketing database passed its own audit in all four
scenarios. Its fault driver was part of the `interlock` program, so it got today's `main()` and another program name. The systemd units were not used, and the
script is not in the repository.

## The manual's table for 6d04564

Two 30-minute runs of commit 6d04564 **found no wrong grant, lost lock, lost write or wrong victim. Both failed other checks,**
shown in bold. The load nearly saturated the CPUs of both.

| | One 32-core host | 8 four-core machines and the disk's |
|---|---|---|
| Requests | 569 million | 565 million |
| Faults; power losses | 124; 0 | 109; 5 |
| Incompatible holds | 0 of 15.2 million | 0 of 13.7 million |
| Lost bookings or SQLite commits | 0 of 518,186 | 0 of 419,293 |
| Queued requests overtaken | 0 of 1.3 million | 0 of 1.3 million |
| Others overtaken | **18, by up to 4.0 s** | **6, by up to 0.33 s** |
| Worst deadlock time | **2.2 s**, once in 39,303 | 1.0 s |
| Worst delay of an answer | 8.2 s | 8.4 s |
| Worst stall of commits | 16.2 s | 20.6 s |
| Commits not at 90% within 2 s | **18 of 122 faults, up to 22.6 s** | **16 of 106, up to 17.2 s** |
| Refusals over 3 s after a fault | **728** | **733** |
| Total memory, last against middle third | −0.8% | −4.5% |
| Long-lived processes that grew over 10% | 0 of 5 | **2 of 5, by up to 19%** |

The late deadlock and the worst overtaking occurred while one node had a round trip of 0.6 s. The worst stalls followed seven
evictions in a row. After all machines lost power, commits took 32 s to reach 90%.

## Before 0.5.0

**At f6c793ff, `--duration 600 --gap 5 --seed 41 --load 0.04`, on 4 CPUs of a busy host.** Two returns of commits were late, by 2.1 and 3.3 s. Two other reports were errors of the audit:

- Five range requests got `deadlock` although their transactions held nothing. My guess was a defect of the new range graph. But those journeys shared their seats with sessions that lock in random order,
  and a waiter without a lock can be on a cycle, through the requests behind it. Each of the five cycles was rebuilt from the histories. The strict journeys now have seats of their own.
- A socket session got `FENCED` at the end of its node's leave. That push has no reason, so the check took it for an eviction. It now takes the reason from another client of that incarnation.

**At de5b6836, at full load for 720 s.** [The manual](../docs/audit.md#results) has the table.

- In `attached_handler_crash`, five recoveries went to one handler and had not completed after 8 s. `volume_rollback` then began, 6 s after that fault's end, and counts toward its 25.8 s. Why the recoveries were slow was not traced.
- 50 refusals fell in that wait, and 27 more on node 0 about 4 s after the rollback's end. Node 0's requests were also overtaken then, and it reported their `queued` events 2.5 s after their submission. That was not traced either.
- The longest-lived process had 125, 141, 122, 126, 124, 124, 131, 143, 135, 148 and 200 MiB, by minute. Twelve minutes cannot tell a leak from the growth in rebuilds (WAIT-12).
