# History checker

## Problem

Every benchmark run must be checked from what its clients saw: up to 80 million records in 60 s,
with 2 million long-held locks. Recording must not disturb the latency being measured, and must
survive SIGKILL. Above all, a false alarm would teach people to ignore the checker, and a client's
clock reading is never the time of the event: the client may be paused between any two instructions.

All figures below were taken on a 32-core machine loaded by other builds (load average 9 to 25).
Options without a figure were rejected by reasoning and not built.

## Recording

| Option | Verdict |
|---|---|
| Buffer in the process, written by a thread | Loses the last records at SIGKILL, which are the interesting ones. |
| Map successive windows of the file | Survives SIGKILL, but costs a page fault per 4 KiB, and an unmap with TLB shootdowns per window. |
| One mapped ring in the file, copied to a log behind it | Chosen. Survives SIGKILL, has fixed RSS, and a full disk is an error, not SIGBUS. |

Times are differences and IDs are XORs, in LEB128. A real 60 s `ticketing` history has 52 million
records in 583 MiB, under 12 bytes each. A synthetic writer took 37 to 42 ns per record, including
the formatting of names and excluding the clock reading.

## Which orders are certain

Calls are stamped before and events after, so a recorded hold lies inside the real one. That settles
exclusion. The other cases each needed an argument:

- **PR to CW.** The node gives up PR before the client records the grant. From the call on, the
  hold therefore counts as CR.
- **Queue order.** "B was granted while A had no outcome" proves nothing, as A's grant may be
  unrecorded. It does if A conflicts with a current holder and is granted later, since A would then
  have held its lock throughout. So the checker marks A, and decides at A's outcome.
- **Time limits.** A late record may be a slow client. This led to the `drained` record. It is
  written only under a valid lease, because a lapsed lease withholds grants from `poll()`.
- **Fences.** A survivor's `member_fenced` record is later than the fence, and can be later than a
  regrant on another node. The hold ends at the survivor's previous `drained` record instead. The
  evicted node's own `fenced` record is useless as a bound: it may come after a long pause.
- **Victims** are judged with the widest possible intervals, and the 2 s limit with the narrowest.
  With wide intervals, two waiters of unknown order each wait for the other, which would excuse any
  victim. So a cycle must cross a transaction edge, and a hold never leads to its own request.
- **One victim per cycle.** The order of cancellations is not observable. The checker builds any
  valid order from its end: the last victim must have a cycle without other victims.

## Scale

Deadlock analysis is global and serial, so it must see few events. Sending it the locks of contended
resources needs holder lists everywhere, and deciding per file misses transactions that span nodes.
A first pass instead puts every transaction that ever waits in an 8 MiB Bloom filter. The same pass
finds the fences, which the second must know in advance. The second pass moves through time in
200 ms windows: files in parallel, then 8 partitions of the names and the deadlock analysis in
parallel. Resources keep per-mode counts, so NL locks cost nothing there.

| History | Records | Wall time | CPU | Peak RSS |
|---|---|---|---|---|
| Real, `ticketing` at peak for 60 s | 52 M | 2.6 s | 11 s user | 39 MB |
| Synthetic, with 2 million recorded NL locks | 82 M | 5.2 s | 24 s user | 603 MB |

The 603 MB are mostly the per-lock records with their names. That was fast and small enough to stop.

## Evidence

- `soundness_test.cpp` runs a correct model with stalls of up to 3 s between reading the clock and
  calling. It raised no alarm, and four planted bugs are each rejected.
- Real runs of `ticketing`, `deadlocks`, `hot-table`, `hot-row` and `rows`, three of them with a
  kill, a pause or a partition, raised no alarm, and all their 2,238 victims were verified.
- Bugs planted in the real engine, one at a time:

| Bug | Workload | Violations |
|---|---|---|
| 1 request in 1,000 is granted unconditionally | `hot-row`, 2 s | 65 exclusion, 4,720 queue order |
| the same | `ticketing`, 3 s | none |
| 1 request in 10 ignores the queue | `ticketing`, 3 s | 2 queue order |
| 1 waiter in 100 goes to the front | `hot-row`, 2 s | 42,804 queue order |
| the same | `ticketing`, 3 s | none |
| Victims are never cancelled | `deadlocks`, 4 s | 1,000 cycles over 2 s |

The two misses matter: only about 270 of 400,000 `ticketing` requests queued, so a rare bug seldom
meets a conflict. A clean `ticketing` run says little about contention; run the hot workloads too.

## Mistakes

- The first planted exclusion violations passed. The test closed each file at the time of its last
  grant, and a hold of zero length proves no overlap. The same happens to a client that reuses one
  clock reading for a grant and its release.
- The eviction check first ran on partial directories too. One host's directory has no faults file,
  so every host failure became an eviction without a fault.

## Retained locks and demotions

The checker ended every hold of a failed node at its fence. That stayed sound when read locks began to end there,
but it could not see a write lock that was granted again while the recovery handler still ran. A `recovery` record now
extends CW, PW and EX holds to the handler's end. A release or conversion that the evicted client records
meanwhile still ends the hold, because the call may have preceded the real fence.

One queue-order inference assumes that a grant is never lost, and was suspended only around evictions. A demotion
also voids undelivered grants, and a client sees only the rebuild that follows. So that one inference, which concerns
compatible requests, is now also suspended for 10 s before a `rebuild` record. This came from reading the design; no
run had raised the false alarm.
