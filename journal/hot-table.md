# Hot tables

## Problem

In `hot-table` the `ticketing` transactions, which never touch the hot table, had 1.7 times their usual p99 with 5,000 holders
(2.3 in the worst run) and 7.5 times with 50,000. The guess was that the waiters behind finished DDL are granted in one batch.

## Finding the stalls

A temporary patch recorded the start time and node of every `ticketing` transaction above 700 µs, and `perf` samples were
grouped by the same time axis. In one DDL period with 50,000 holders:

| Time, ms | Slow nodes | Cause | Longest transaction, ms |
|---|---|---|---|
| 250 | all | The blocking notice of a delegation goes to its 6,250 covered locks in one call. | 13 |
| 250 to 650 | the table's master | It receives 125,000 requests a second, and answers each with `queued`. | 3 |
| 380, 560, 860 | all, then the resolver's for 100 ms | A detection round collects every waiter, and asks every node for its locks. | 19 |
| 850 | all | The grant of 50,000 waiters. | 41 |

So the guess named the longest stall, but not the one that decides p99. With 5,000 holders the grants hardly showed, and most slow
transactions were on the resolver's node, throughout the wait.

## Changes

1. **Filtered rounds.** Nodes leave out waits that can be on no cycle; docs/internals/deadlocks.md has the rule.
2. **Sliced grants**, 64 at a time. Arrivals between slices are deferred, as during a recall. If they were decided at once, a try-lock
   would conflict with waiters that nothing blocks, after the release of the DDL had been acknowledged. Each arrival also serves two
   requests, so the backlog shrinks at any arrival rate.
3. **Sliced notices** for the locks under a delegation, 64 at a time.
4. **Classification as waits change.** With 1 alone, each node still read all its waits in each round, about 3 ms per round. The
   requester now keeps the few that are not plain in a set.

Changes 1 to 3, switched one by one in one binary, on an otherwise idle 32-vCPU AMD EPYC VM; 8 nodes at peak, windows of 4 s. Lock time of the
`ticketing` transactions in µs, as the median of three interleaved runs, with the worst in parentheses. Without the hot table, p99 was 528 (623).

| Holders | Changes | p99 | p999 |
|---|---|---|---|
| 5,000 | none | 864 (868) | 2,556 |
| | filtered rounds | 537 (705) | 1,786 |
| | 1 to 3 | 477 (877) | 1,573 |
| 50,000 | none | 3,539 (6,029) | 14,287 |
| | filtered rounds | 1,630 (2,056) | 8,782 |
| | sliced grants | 3,473 (5,833) | 10,289 |
| | sliced notices | 3,375 (4,358) | 11,141 |
| | 1 to 3 | 1,597 (1,720) | 3,162 |
| | 1 to 3, slices of 16 | 1,565 (1,892) | 2,834 |
| | the same, and `queued` piggybacked | 1,319 (1,565) | 2,703 |

The filter gives nearly all of the gain in p99, and the slices give that in p999.

## Result

`scripts/benchmark 'targets/peak/interlock' 'targets/hot-table-*'` at commit c0c257a, on the same machine. That commit has change 4, and also a second
thread for `send()` on a saturated node, which may relieve the table's master. The gain of change 4 was not measured by itself.

| Run | Requests/s | p50, µs | p99 | p99 against peak | CPU per request, µs | Holder's median lock time, µs |
|---|---|---|---|---|---|---|
| `ticketing` at peak | 299,000 | 101 (104) | 440 (453) | | 27.4 | |
| 5,000 holders | 309,000 | 100 (109) | 473 (508) | 1.1x | 26.7 | 4 |
| 50,000 holders | 395,000 | 113 (130) | 905 (1,057) | 2.1x | 23.7 | 4 |
| `ticketing` at that rate | 399,000 | 114 (120) | 541 (565) | 1.2x | 22.6 | |

The time per operation is flat. With 50,000 holders p99 is 1.7 times that of `ticketing` at the same rate. CPU per request includes spinning, so it falls as the rate rises.

## Large deadlocks at peak

The cases `targets/{long-cycle,many-cycles,long-queue,large-transaction}/*` of the same sitting. Every cycle had exactly one victim, no waiter was one, and no
history had a violation. The p99 is that of the `ticketing` transactions, in µs.

| Deadlock | Cycles per run | Longest resolution, ms | p99 in the 100 ms after the closing | p99 of the run |
|---|---|---|---|---|
| A cycle of 1,000 | 3 | 15 (21) | 1,311 (2,245) | 836 (1,221) |
| 5,000 cycles at once | 15,000 | 271 (273) | 3,506 (6,685) | 774 (836) |
| A cycle behind 20,000 waiters | 3 | 51 (52) | 3,523 (3,867) | 565 (664) |
| A cycle through 500,000 locks | 1 | 7.9 (8.3) | 289 (410) | 590 (664) |

So a large round is not free for other requests: it raises their p99 3 to 8 times while it runs. A profile of the resolver's thread with 20,000 waiters showed no single cause.
The time goes to page faults in fresh tables, decrypting reports, building and searching the graph, and about 3 ms of unmapping at the end. Pacing the slices more gently
would trade resolution time for it, and was not built. Single groups of 5,000 cycles took 110 to 117 ms; the 271 ms is probably a group whose first round began before all had closed,
followed by the longest pause, which is 200 ms.

## Not kept

- **Slices of 16** gain nothing measurable, and the last waiter gets its grant later.
- **Piggybacking `queued`** for a request more than 64 positions from the front gained 16%. The trial had no timer, and relied on other traffic. It
  would delay an event that promises a position, and would need a second release-delay mechanism in the master.
- **Smaller detector slices** (1,024 steps instead of 8,192) gave 2,048 against 3,588 µs in one run on a noisy host. On a busy node they would make every
  large round up to 8 times longer, which spends the margin of the 2 s bound. The filter makes the rounds small instead.
- **Not starting a round for a plain wait** was rejected on paper. The `queued` message of a plain wait can arrive after the round that a later request
  caused, and its transaction may have been joined on another node, so a cycle could be missed.

## Checks

The simulator draws slices of 1, 2 and 7, in which every plain wait is omitted. It caught the one mistake made here within 113 seeds: a wait was classified before
its transaction's blocking lock had been recorded. Four planted bugs: ignoring joined parts and asking for the wrong side of the queue each fail
about one seed in 12; not deferring between slices fails 2 of 5,000; dropping the notice of a covered lock that converts passes 5,000 seeds, and fails
`HotResourceTest`.
