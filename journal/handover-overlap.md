# Overlapping rounds of a handover

## Problem

On 16 machines with a round trip of 2 ms, a leave of 4 million resources took [131 and 145 s](where-the-time-goes.md). Its limit is 22 s, if the leaver moves a resource in 2.5 µs and has 45% of its engine's time.
[Larger rounds](handover.md#rounds-on-a-slow-network) followed, which only the simulator had timed.

The runs here have 8 nodes on one 32-core host, each with the 94,000 requests/s of those machines, and an -O2 build without link-time optimization:

    interlock bench --workload national --nodes 8 --resources R --rate 750000 --sessions 40000 --regions 64 --round-trip-us 2000 --fault leave:5@0.5

**Round trips still bound the leave.** A round takes two: the suspension, and the destination's witness records. It had 448 resources, and 1 million took 12.0 s, which is about 5 ms per round.
At 100 µs, where rounds rarely overlap, the same leave takes 3.1 s. So CPU time would permit four times the rate.

## Options

| Option | Verdict |
|---|---|
| Still larger rounds | Not built. 180,000 resources a second at the machines' 9 ms per round need 1,600 in one step, and every delay of one member stops the whole handover. |
| One long round, suspended and transferred in slices | Not built. It needs no new field, but a request would wait for the whole round. |
| Overlapping rounds, whose replies are counted in their order | Not built. A reply that waits for a witness is overtaken, and so is the source's `Suspend` to itself. |
| As many rounds as fit the shortest round trip seen | Not built. The machines' round trip had a median of 1.9 ms and a p99 of 15, and a round waits for the slowest of 15 members. |
| **Numbered rounds of 256 resources, at a limited rate, and at most 16 in flight** | Chosen. |

A round begins at once if none is in flight, as before. Beside others it begins 4 µs per lock after the previous one. That is 250,000 locks a second, for round trips of up to 16 ms.
A joiner receives from all members and has its own load, so the sources together give one destination a lock per 8 µs. Both values are choices from the 2.5 µs above, and were not varied.
One iteration of the engine ends at most one round, so the replies of a member that has stalled cause no long step.

The number is a field of protocol version 9. Before `upgrade finalize`, rounds grow instead, as before.

## Measurements

Three alternating pairs with R = 4 million, so the leaver has 500,000 resources. The time runs until the survivors have completed the rebuild after the departure. No run had a violation or a refusal.

| | Before | After |
|---|---|---|
| Leave, s | 5.82, 5.78, 5.84 | 2.96, 3.03, 2.97 |
| Longest conflict-free wait, ms | 15, 10, 12 | 11, 21, 13 |
| Survivors' p99 lock time, ms | 57, 56, 54 | 62, 60, 64 |

Only the later runs' load of 4 s includes the end of the leave, which raises their p99.

With R = 8 million the leave took 12.0 s before, and 4.8 and 5.4 s after. The first of these two had a conflict-free wait of 85 ms, whose cause is unknown and which did not recur. In the second, the survivors gained
243,000 resources a second, and the p99 of each 100 ms rose from 50 ms to between 54 and 63. At that rate 4 million take 17 s. **That is an extrapolation,** from 8 nodes and a network without jitter.

**Overlapping leaves make progress.** With R = 2 million, four of the 8 nodes began to leave 0.5 s apart. They then restarted while two more left. Each leave took 2.2 to 2.9 s, with no refusal, no demotion, and conflict-free waits of up to 19 ms.
A resource still moves again if its new master leaves next.

## What stands in the way

- **The leaver's lease.** The benchmark's page cache still holds its locks when the handover ends, so the node [waits out its lease](leave.md). Requests for those pages wait up to 300 ms, and p99 is 150 to 320 ms for that long.
  An application that releases its locks first avoids it.
- **The lookup.** The first request for a name that has yet to move costs a second round trip. That is probably the rise in p99 during the handover.
- **The rate limit itself.** It was not raised, because the target is met and the survivors' share of the work grows with it.

Not run: a join at this size, and 16 nodes.
