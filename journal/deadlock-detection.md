# Deadlock detection

## Problem

Exactly one victim per real cycle, within 2 s through a node failure and within 10 ms for conversion
deadlocks, on the thread that also serves lock requests. Masters know no transaction IDs, so the
graph comes from the requesters' tables, which are read at different instants.

All figures below come from `deadlock_benchmark` on a 32-core machine that was also compiling other
code. They are provisional. Each is the CPU time of four detectors together, until the last victim.

## Decisions that were reasoned, not measured

**Overlapping rounds instead of a timeout.** A round that gives up on a late member never resolves a
cycle through a member that is always slower than the timeout. A round that always waits lets one
slow member stall every cycle. So a stalled round keeps waiting, and further rounds run without the
late members. Conversion-only rounds overlap in the same way, because a general round over 20,000
waiters takes longer than the 10 ms target.

Overlap breaks an argument that holds for sequential rounds, where the next query follows the cancel
on the same connection. Round A can have a cancel in flight to a paused node, while round B cancels
another member of A's cycle for a different cycle. A's victim is then the second from its cycle.
Hence the cancel is acknowledged, and `VictimRegistry` protects the cycle until then. The same race
across epochs is why no round starts before every member has been heard in the epoch.

**The conversion alert goes to every member.** Sent straight to the resolver, it could start a round
that reaches a requester before the master's `queued` does. Sent to each member, it follows that
message on the same connection. It costs one more hop.

**Conversion-only rounds also collect holds.** Skipping that saves a round trip. But a converter
that also waits for its own second lock would then be missed as the common victim, and two requests
would be cancelled where one is enough.

**Coroutines for slices.** Tarjan's algorithm, the searches and a merge sort all have to stop after
a fixed number of steps. As C++20 coroutines they keep their usual form. Steps are counted instead
of time, so that a simulator seed replays.

**Name hashes are seeded with the round number.** With a fixed hash, two colliding names would make
the same false cycle in every round, fail confirmation each time, and could hide a real cycle.

## Victim selection

The first version removed one request per pass over a strongly connected component, with one linear
pass for converters. Past a step limit it removed all remaining requests and restored them one by
one, most expensive first, with one search each. I expected the quadratic case to be acceptable,
because 5,000 transactions in it took 0.54 s. At 20,000, half the user's sessions, it took 12 s.

Two changes followed. Each applies to different rows, so each row shows one change by itself.

1. A redundant edge from a request to its own transaction's conflicting hold. The search then finds
   the self-loop without walking the holders.
2. Bulk steps in `VictimMinimizer`: a binary search for the longest run of candidates that can be
   restored, and one pass that finds all candidates that can replace a victim in its cycle. I first
   designed a pass that finds only the 2-cycles through the most expensive request, and dropped it
   unbuilt, because a ring of three groups defeats it.

| Case | First version | Now | Change |
|---|---|---|---|
| Cycle of 1,000 transactions | 1.9 ms | 2.1 ms | |
| 5,000 separate cycles | 46 ms | 45 ms | |
| Cycle behind 20,000 waiters | 25 ms | 27 ms | |
| Cycle through a transaction with 500,000 locks | 0.1 ms | 0.1 ms | |
| 5,000 converters | 16 ms | 14 ms | |
| 20,000 transactions that block themselves | 12,468 ms | 297 ms | 1 |
| 2 groups of 10,000 that wait for each other's table | 11,733 ms | 299 ms | 2 |
| Ring of 5 groups of 4,000 | not run | 384 ms | |
| 20,000 random waits, 3,419 victims | not run | 7,864 ms | |

The last row is still quadratic: its cycles share no structure, and each victim needs its own cycle
with no other victim. Two attempts followed, on that row. The times varied by almost a factor of two
between runs, so the slice count, which is deterministic, is the better measure.

| Variant | Resolver slices | Time, two runs |
|---|---|---|
| Neither | 40,907 | 5.1 s, 5.5 s |
| The interval between bulk steps doubles | 29,057 | 4.3 s, 4.7 s |
| Bidirectional search | 26,225 | 3.4 s, 2.9 s |
| Both | 19,602 | 5.5 s, 4.7 s |

I expected the two searches to meet after about the square root of the vertices. They saved only a
third of the steps. That changes neither the growth nor the miss of the 2 s bound, and needs reversed
edges, so I removed it (it is in commit fef5f66) and kept the doubling.

## One search per batch

The bulk steps are now gone. `CandidatePaths` makes one depth-first search for 1,024 candidates,
with a bit set per vertex, and the candidates are then decided in order on those bit sets. The
victims are the same, because the order is. The step limit of the quadratic methods is capped at
2 million, since 100 steps per vertex had become a large share of the total.

An incremental topological order (Pearce-Kelly) was considered and not built: it bounds the cost of
insertions that succeed, but each victim is a failed insertion and still costs a search.

| Variant | 20,000 random waits | 40,000 (7,076 victims) | 100,000 | 5 groups of 4,000 |
|---|---|---|---|---|
| Bulk steps | 29,057 slices, 4.3 s | not run | not run | 384 ms |
| Batches of 1,024 | 3,128 slices, 0.35 s | 6,440 slices, 0.92 s | 5.0 s | 228 ms |
| Batches of 2,048 | 3,275 slices, 0.32 s | 6,498 slices, 1.1 s | 3.9 s | 475 ms |
| Batches of 4,096 | 3,782 slices, 0.46 s | 7,307 slices, 1.0 s | 3.7 s | 2,064 ms |
| 1,024, with shortcuts | 3,067 slices, 0.43 s | 6,214 slices, 1.1 s | 3.9 s | 240 ms |

The load average was 40 to 90 on 32 cores, and the times are noisy: the second row's 40,000 took
from 0.92 to 2.2 s in five runs. Shortcuts are a compact copy of the edges that skips lock vertices.
They halved the search's share of the profile, from 27% to 14%. Run side by side, 100,000 waits took
6.2 and 6.3 s without them and 4.2 and 4.5 s with them; at 40,000 the difference was within the
noise. The profile is now flat. Half of the steps at 40,000 are confirmations, of cycles with 107
members on average.

[Dense deadlocks](deadlock-dense.md) has since replaced these batches, the confirmation per cycle and the
coroutines in the graph code. [The election](deadlock-election.md) has replaced the wait for every member.

## Planted bugs

Eight guards were removed one at a time: the version comparison, the name comparison, the epoch
check, each of the two `VictimRegistry` rules, the request for a round from a node with no wait, the
wait for every member in a new epoch, and the omission of a cycle that needs another victim's mode.
The tests caught six. The last two got tests of their own, which catch them.

## Wrong guesses

- The pause after a round was 50 ns per step, and did not count the resolver's own answers to the
  hold queries. With 5,000 waiters and 2,000 handoffs a second, the test counted 5,513 slices in
  2 s, against its limit of 4,000. It is now 100 ns per step, with those steps counted.
- I assumed that the cycle of two converters is always chordless. RapidCheck found a later converter
  that also waits for itself, through a second lock of its transaction. The victim is still right,
  so the property now states what holds: the cycle's other members have no cycle of their own.
- Reserving the tables was meant to remove the longest call in the case of 20,000 waiters. It was
  1.3 to 1.5 ms before and 1.2 ms after, so table growth was not its main cause. The 99th percentile
  call is under 0.2 ms in the first five rows.
