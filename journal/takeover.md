# Takeover

## Problem

With no fault, p99 lock time at peak was 0.33 ms. One paused node then blocked about 40% of the other nodes'
transactions for up to 1.4 s, and a recovery handler of 5 s blocked all 40,000 sessions. A node in a crash loop kept
free names unavailable for as long as the loop ran. The causes:

- Nobody knew the locks that a node held on resources that it mastered, so all its shards stayed frozen until its
  recovery had ended.
- Its read locks lasted as long as its write locks.
- Granting resumed only when the record listed no departure, and each eviction restarted the lease wait.

## Decisions

**The witness sits between a node's master and its own requester.** The local master's answers wait in one byte queue
per witness until the acknowledgement arrives. The requester sees a master with a round trip, and needed no new state.
A demoted node's master simply ends, and its requester restores its locks as after any master's death. The alternative,
a "granted but unwitnessed" state in the requester, would have met cancels, timeouts, recalls and lapsed leases.

**A master has an ID per period of service.** A node that is demoted and promoted has forgotten its resources, and a peer
may skip both views. Its member ID cannot tell the peer that its locks are lost, so locks name (node, epoch of the
promotion).

**Witness records last for one epoch.** Keeping them across epochs needs a per-shard protocol for changes of witness. Sending
them all again costs one scan and one message per self-mastered lock above NL. It also lets a master deliver every waiting
answer when an epoch begins, since nobody trusts its records until it says that they are complete. The price is a window of
tens of milliseconds per epoch in which a failure takes the old, slow path. The audit met it on an overloaded host: a
crash 50 ms after a promotion froze free names for the whole 3 s of the handler.

**A bound is a mask of excluded modes, not a lock.** As a revocable lock, a bound would have needed five exceptions in the
queues: it may conflict with restored locks, cause no `conflict`, get no notice, exclude PW although it is CR, and let requests
be queued beside it. It would also have deferred the blocked requests, which hides them from deadlock detection and so needs a
rule that evicts a node for a late report. With a mask they are queued provisionally, as on a frozen resource, and that rule is
unnecessary. The mask took 6 bits from the expiry ticket, so a resource still has 64 bytes. When the lease has expired, bounds
become ordinary locks of a departed owner, so retained locks have one representation.

**Reports are counted from the latest change of masters, not from the latest epoch.** A crash-looping node rejoins demoted,
changes no master, and has nothing to report. Each departure is recovered by itself, and waits only for the leases of
departures that are older than the recovering member, since only those can have run the handler before.

**A resource that stays behind after a promotion has its directory node as witness.** Hot tables always stay, because they have
delegations. Treating them like assigned names would have frozen them at the next failure of their master.

**New queue positions start at epoch × 2^38.** Flush markers carry the highest position, but a demoted member's marker is not
awaited. [deadlock-bound.md](deadlock-bound.md) rejected a fixed split of the 64 bits because a field could overflow. This is
only a lower limit for one counter, so an overflow carries over.

**A demoted master hands over its value blocks.** Otherwise each wrong demotion would invalidate every value that only NL locks
keep. A copy counts only if the old master recorded no writer and the new one has had no write. Empty values are not sent, since
that would double the messages of a rebuild, so they become invalid.

## Results

`scripts/benchmark 'stall/*/interlock'` on a 32-core AMD EPYC, three interleaved runs each. Before is 45c4920, the released engine
with this benchmark, and after is 09b49f1, which also has the new runtime and load control. Median (worst). No run had a violation.

| Fault | Stall before, s | After | Longest conflict-free wait before, ms | After |
|---|---|---|---|---|
| Crash | 1,026 (1,027) | 65 (72) | 328 (329) | 26 (26) |
| Pause | 15,907 (16,907) | 771 (842) | 1,339 (1,373) | 44 (47) |
| Crash and a 5 s handler | 561,567 (565,935) | 14,230 (14,600) | 5,339 (5,349) | 48 (53) |
| Pause for 600 ms of each second | 23,407 (23,413) | 709 (839) | 607 (609) | 44 (45) |
| Pause of the hot tables' master | not run | 1,380 (1,457) | not run | 42 (43) |
| Crash, 2 million resident locks in EX | not run | 497 (535) | not run | 189 (192) |

With the handler, at most 7,756 sessions were busy, against all of them before. The last row misses the target of 100 ms: all
209,000 lost locks can block, so none is restored in the background. The marks for the dead node's EX locks also competed with the
restores. They now follow them, which I have not measured.

A second series at b78a4bc, on a contended host, gave 102 s for the crash, 955 s for the pause and 219 ms with resident EX locks. With
the handler it gave 3,121 to 63,914 s: in two runs 26,000 sessions blocked, and the longest conflict-free wait
had a median of 276 ms. A starved node (194 ms) and 5% packet loss (114 ms) missed the 100 ms too.

[restore-on-demand.md](restore-on-demand.md) has the causes of those misses.

## Each part by itself

Commit 0e4fd55 with one part switched off at a time, in three interleaved runs. Demotion was measured at 2d38887.

| Part | Fault | Stall with it, s | Without | Longest conflict-free wait with it, ms | Without |
|---|---|---|---|---|---|
| Witnesses | Crash | 41 (96) | 759 (831) | 23 (31) | 283 (297) |
| Blocking locks first | Crash | 41 (96) | 118 (127) | 23 (31) | 96 (96) |
| Overlapped lease wait | Crash | 41 (96) | 60 (68) | 23 (31) | 26 (27) |
| Read locks end with the lease | Crash, 5 s handler | 14,239 (14,323) | 163,532 (165,444) | 60 (60) | 321 (332) |
| Demotion | Pause | 523 (524) | 10,936 (11,186) | 45 (45) | 1,072 (1,107) |

The switches were early returns from `WitnessLink::begin_synchronization`, `is_idle_null_lock` and `DepartureFencer::record_read`,
and `is_retained` for every mode above NL. The overlapped lease wait is within the noise, since only conflicts still wait for it.
With read locks retained, all 40,000 sessions were busy, against 7,700.

## What witnesses cost

From the same series.

| Figure | With | Without |
|---|---|---|
| p99 at peak, µs | 338, 420, 424 | 305, 330, 403 |
| Messages per request at peak | 1.32 | 1.16 |
| Bytes per lock, resident locks in NL | 329 | 329 |
| `rows`, million requests/s | 2.56, 2.77, 2.88 | 2.84, 3.05, 3.13 |
| Its messages per granted request | 3.92 | 3.50 |

The medians differ by 27% and 9%, but both pairs of ranges overlap. On `affinity`, messages rise from 0.67 to 0.70. A record takes
38 to 49 bytes, for an eighth of the locks above NL on 8 nodes.

## Wrong guesses and faults

- **I witnessed every lock in a node's own shards,** and estimated 0.75 messages per request for `affinity`. It was 0.86, even
  over 20 s: an eighth of each working set is in the node's own shards, and paid three messages per lock. Recording the assignment
  once gives 0.70 (`interlock bench --workload affinity --duration 10`; 0.67 without witnesses).
- **A witness does not cover all of its master's locks in a shard.** One of them may be on a resource that stayed at a second
  master. If both ended before the second had registered it, the second's recovery unfroze the resource against the first's EX
  lock. This wrong grant was on main from afec339 to b9702a7; about 1 seed in 15,000 showed it. A shard now counts as witnessed
  only if no other master ends before its registration is complete.
- **`queued` events waited only for the flush markers of demoted members.** A node can be demoted and promoted without noticing
  either, and then still queues requests on its `@N/` names. They now wait for every member.
- **Only held locks had their release confirmed by the new master.** A request whose grant was in flight is a lock at the old
  master too, which then gave its own try-lock a false `conflict`. This was the one failure in 100,000 seeds at 6ed91b2.
- **The directory assigned resources to demoted requesters,** which dropped the request.
- **A promotion at first waited for all NL locks,** as a join does, because they carry the value blocks. After a failure those
  values are lost anyway, so such locks now follow in the background.
- **A demotion every 200 ms refused 1,233 requests in 8 s.** No rebuild ever completed, so after 7.5 s each check refused whatever
  it met on a frozen resource. A request must now be stalled at two consecutive checks.
- **Scans with 8 slices' worth of work per slice** raised the heap by 17 MB in `MemoryTest`. A sparse scan now ends its slice as
  soon as it finds work.

## Planted bugs

`scripts/plant-bugs` now repeats these; [simulator.md](simulator.md#planted-bugs-as-a-command) has the later results.

Each is one edit of the engine. "Seed" is the first failing one of `interlock-simulator --count 1500` (600 for the last four rows), with its check, and "Test"
is in `takeover_test.cpp`. Seeds are those of the commits of that hour, and differ with any change of the source.

| Race | Edit | Seed | Test |
|---|---|---|---|
| A demoted holder's master or witness fails too | Unfreeze without the demoted member's report | 7, `order` | `AwaitsDemotedHolderWhen…` |
| A late grant of a demoted master | Accept it | 7, `protocol` | `VoidsGrantThatNoWitnessAcknowledged` |
| | The witness acknowledges after the demotion | 10, `protocol` | the same |
| | A grant does not wait for the witness | 13, `exclusion` | the same |
| The demoted node queues itself | A position does not wait for the witness | 196, `value` | `KeepsWitnessedPosition…` |
| | A queued bound excludes only EX | 7, `order` | the same |
| | Positions ignore the epoch | 111, `order` | `NumbersNewPositions…` |
| | `queued` does not wait for the former master | 34, `order` | `DelaysWriterAndItsQueuedEvent…` |
| PW beside a CR delegation | The bound permits PW | none | the same |
| A stale value or conflict | NL grants and conflicts skip the witness | 1002, `value` | `GivesNoValueOrConflict…` |
| | A frozen resource acknowledges releases at once | none | `AcknowledgesReleaseOfHomeName…` |
| A request precedes an NL restore | The value starts empty | 352, `value` | `ReadsNoEmptyValue…` |
| An outdated bound | It causes `conflict` | 111, `contention` | `ReportsNoConflictForOutdatedBound` |
| | Bounds end at the flush marker | 6, `protocol` | `DelaysOnlyConflicts…` |
| A witness changes | Incomplete records are trusted | 16, `protocol` | `TrustsNoWitness…` |
| | Records are trusted across a skipped epoch | 761, `protocol` | none |
| Retention | Read locks end before the lease | 0, `exclusion` | none |
| | Bounds end with the lease | 55, `exclusion` | `RetainsOnlyWriteLocks…` |
| Repeats starve recovery | A recovery waits for every lease | none | `RecoversLocksDuringCrashLoop` |
| A persistent read lock | The witness does not learn that it is persistent | 429, `exclusion` | `RetainsPersistentReadLocks` |
| A demoted node never reports | Bounds stop the 10 s timer | none | `RefusesRequestThatBoundDelaysTooLong` |
| A stale value is handed over | Beside a writer | none | `KeepsValueThroughDemotion…` |
| | After a write at the new master | none | the same |

[retained-lock-api.md](retained-lock-api.md) and [deadlock-election.md](deadlock-election.md) have the planted bugs for persistent
requests and for the resolver.

## Repeated demotions on separate machines

Eight 4-core machines at peak, commit 7b783a7, one run of 600 s. A loop drained and undrained the nodes in turn, 737
times; the commands' own round trips kept it from reaching one every 200 ms. No host's history had a violation, and nobody
was evicted. 108,984 transactions, or 0.36%, got `retryable`, and the median lock time rose from 8 to 21 ms. Conflicts
between hosts are not checked in such a run.
