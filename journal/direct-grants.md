# The hops of a request and of a handoff

## Roofline

The costs are those of [the send thread's trace](send-thread.md#the-tail-at-peak-with-an-engine-thread): 7.3 µs for `send`, which on loopback runs the receiver's TCP too, and 3.3 µs
for `recv`. So a hop takes about 12 µs with its `epoll_wait`, and a bare exchange 24. The `none` backend measures 24 to 37 µs when both ends spin. The counts are of sequential steps at 0.4.0.

| Path | Hops | Thread handoffs | System calls | Least hops | Now |
|---|--:|--:|--:|--:|--:|
| Bare TCP exchange | 2 | 0 | 6 | 2 | |
| Remote request, or one at the node's own master, which asks its witness | 2 | 2 | 6 | 2 | 2 |
| Release until the grant of a queued request | 2 | 2 | 6 | 1 | 1 |
| The same, within one node that is not the master | 2 | 2 | 6 | 0 | 0 |
| The same, for a waiter on the master's node | 3 | 2 | 9 | 1 | 1 in a long queue, else 3 |
| Request until the grant of a lock that a third node caches | 4 | 4 | 12 | 3 | 3 |

A thread handoff is a ring between a session and its engine. Under load the send thread adds up to two per hop. An uncontended request has no hop to spare, so only the
handoff could lose any. A `national` booking has 20 remote requests, of which about 7 meet a cached lock: 54 hops before, and 47 now. At a round trip of 100 µs that is 2.7 and 2.35 ms.

## Design

Direct grants were [removed](direct-grants-removal.md) in 0.6.0. `git show 03995886:docs/internals/direct-grants.md` has the protocol. These were the decisions.

**Successors are named in advance, up to 32 deep.** In `hot-row` a holder releases microseconds after its grant. A name that the master sends with the grant would arrive a hop late.

**The master's record lags, so reports arrive in any order.**

| Option | Verdict |
|---|---|
| The successor sends nothing until the master's own grant arrives | Not built. The master would advance at two hops per handoff, and its lag would grow without bound. |
| The master buffers a successor's messages until its predecessor's arrive | Not built. One slow link stalls the queue, and a dead predecessor needs the inference anyway. |
| A successor's report proves all earlier grants | Chosen. Their senders keep an upper bound, and their older messages are ignored. |

**A recall goes to both ends.** If only the holder were asked, a silent one would delay a conversion that does not conflict with it, and a dead one would leave the question open. The same holds for the successor.

**Tokens are issued with the plan.** Deriving one from the predecessor's needs a reserved gap, and fails where the chain passes through the master.

## What failed

- **Wrong guess: that NL may read the master's copy of the value,** since a plain release may be in flight. Two of 1,500 seeds read a value older than one that a successor had seen.
  Such a request now recalls a chain whose holders may write. Forbidding writes was no option, since every page transfer writes the value.
- **The recall at a change of view ran before the flush marker.** It could grant the master's own request, whose witness record then belonged to no epoch and was never acknowledged. One of 1,500 handover seeds hung.
- **A notice that is one hop late broke load control.** A successor followed by the master's own request learned only from the master that it blocks. Its transaction had sent its next request
  by then, and could close a cycle. With immediate retries, 1,920 to 9,093 of 14,400 transactions a second committed. The master now sends that notice in advance too.
- Seed 4000000247 showed a gap in the order checker, without any direct grant. It excused the position from a former master only if that was the requester's own node.
- Seed 4000004204 still fails, and has no direct grant either. With a lease of 60 s, a request waits for over 10 s behind the lock of a node that left during a partition. It is not diagnosed.

## The master's own requests

They cost three hops, and every handoff behind them waits. [An earlier attempt](spinning.md#its-messages-and-hops) was rejected because a failed master's requests would all be retained. Now only an EX request
among the first six of a queue is recorded in advance, and not a lone waiter. The trade-off is real: if the master fails while that record stands and no survivor holds the resource, the waiters also await the recovery.

## Measurements

`hot-row --round-trip-us 500` with 8 nodes on 4 shared CPUs, where hops dominate. Temporary switches in one binary, three interleaved runs:

| Variant | Handoffs/s | Median handoff, µs | Packets per handoff |
|---|--:|--:|--:|
| Through the master | 1,195 to 1,371 | 639 to 668 | 6.7 to 7.0 |
| Direct grants | 3,798 to 5,118 | 92 to 153 | 3.3 to 3.9 |
| With the master's own requests witnessed in advance | 6,513 to 7,011 | 52 to 79 | 2.8 to 3.1 |

I expected a factor of 2.3. The median handoff is shorter than a hop, so most successors are on their holder's node. The likely cause is that sessions which get the lock together also request it again together.

With shorter round trips, the 16 threads of 8 nodes are short of those 4 CPUs. The last variant against the first:

| Added round trip, µs | Through the master | Now | Ratio of each pair |
|--:|--:|--:|--:|
| 100 | 4,004 to 4,594 | 6,446 to 11,550 | 1.8, 2.5, 1.6 |
| 0 | 8,085 to 9,305 | 8,689 to 11,205 | 1.2, 1.0, 1.1 |

These runs precede the advance notices.

## `national` and the idle request

Three runs of 0.4.0 on a quiet 32-vCPU host, with seed 7919. `national` has 8 million locks and a round trip of 100 µs. The `none` backend is a bare TCP echo.

| Figure | Interlock | `none` | Valkey |
|---|--:|--:|--:|
| `national`, p99 in ms | 9.2, 9.2 and 1,988 | 15 to 16 | 503 to 789 |
| Its idle request, µs | 249 to 272 | 229 to 246 | 186 to 198 |
| `ticketing` with hashed names, p99 in µs | 532 to 537 | 901 to 1,040 | 1,565 to 1,647 |
| `hot-row`, handoffs/s | 25,049 to 30,017 | | |
| The same at 100 µs | 5,744 to 6,357 | | |

The run with 1,988 ms had no fault, and aborted 2,670 transactions. The echo asks another node for every request, and delegations do not, so it is no lower bound. But it shows that kernel TCP on one host costs most of the gap to 2.35 ms.

**Part of the idle request was an error of the emulation.** An idle master held its answer for 50 µs by sleeping, and paid a second wake-up that no network has. The engine now spins while its delay line has a message.
On 4 shared CPUs that changed the idle request from 241 to 260 µs to 185 to 216. It makes no real cluster faster.
