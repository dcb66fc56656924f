# Sessions and the engine thread

## Problem

Application threads ran the engine under a mutex, and one of them also ran the event loop ([threads.md](threads.md)). That
was fast for exactly one thread per node. Four workers had 4.6 times its p99, and a thread per session 20 times. A thread
that stalled in a signal handler kept the mutex or the loop, and its node was evicted. No other process could take part,
since a killed process would leave the mutex locked.

## Roofline

Estimates, from 6 µs per TCP send and receive and about 0.1 µs per cache line that moves between cores. A node at peak has
37,500 requests/s, of which about 60% leave the node.

| Cost per remote request | µs | Cycles at 3 GHz |
|---|---|---|
| Two packets, unbatched | 12 | 36,000 |
| Lock tables on both nodes | about 1.5 | 4,500 |
| A session: ticket, ring, bitmap, completion (6 cache lines) | 0.6 | 1,800 |
| One sleep and wake-up of a blocking caller | 10 to 16 for the waker; 34 to 63 of latency | 30,000 or more |

So the hand-off to another thread is 4% of a request if both threads spin, and doubles its cost if the caller sleeps.

## Options

| Option | Verdict |
|---|---|
| Callers run the engine under a mutex (up to afec339) | Built and measured below. |
| Flat combining: one caller drains all rings | Not built. A stalled combiner stalls the node, and a killed one corrupts it. |
| A dedicated thread that drains rings (ffc5115) | Chosen. It costs a second spinning core when the application has one thread. |

The earlier engine thread (9ce1fa2) had lost to the callers because it slept. Spinning had only been tried on top of the
callers' loop. The table below has the missing row.

## Measurements

`scripts/benchmark 'sessions/*/interlock' rows/1536/interlock` on a 32-vCPU AMD EPYC VM that ran nothing else; 8 nodes,
and 20,000 threads in all for `threads`. Median of three interleaved runs, worst in parentheses. Both sides have witnesses.
The variants were temporary environment switches in one binary.

| Case | Mutex: p50, p99 in µs | CPU µs per request | Sessions: p50, p99 | CPU |
|---|---|---|---|---|
| Peak, one queue | 136, 643 (750) | 28 | 109, 422 (422) | 52 |
| Peak, four workers | 487, 2,949 (2,966) | 96 | 154, 578 (729) | 75 |
| Peak, threads | 4,850, 12,580 (19,140) | 72 | 260, 1,368 (1,925) | 69 |
| 3x, one queue | 225, 1,024 (1,507) | 18 | 158, 639 (692) | 27 |
| 3x, threads | not run | | over 2 s: not carried | 62 |
| A tenth, one queue | 138, 358 (371) | 245 | 573, 1,548 (1,589) | 135 |
| `rows`, 1,536 sessions | 340, 1,376 (1,475) | 6.5 | 346, 1,024 (1,098) | 8.9 |

Each change by itself, as p99 at peak:

| Variant | One queue | Four workers | Threads |
|---|---|---|---|
| As above: sessions spin for 150 µs, time slice of 300 µs | 422 | 578 | 1,368 |
| Nobody spins | 1,442, with the same CPU | | |
| Only the engine spins | | 1,098, with the same CPU | 1,581, with 23% more CPU |
| Sessions spin for 300 µs | 369 | | |
| Time slice of 3 ms | 381 | | |

**Wrong guess: that sleeping saves CPU at peak.** On this VM a sleep costs as much as the idle period that it replaces.

**The trade-off at low load is real.** At a tenth of the peak a node now uses 0.50 cores instead of 0.92, and its p99 is
4.3 times as high, since each round trip wakes four threads.

## Design decisions

- **Lock IDs come from the client.** `request_lock` returns an ID at once, and the fast path needs IDs that the engine never
  sees. The engine issues indexes through a ring, the client adds a generation, and the dispatcher translates. That costs 33
  bytes per lock. The key of the translation is stored as the engine's notice context, which saved a reverse map.
- **Tickets order the rings.** A transaction may begin on one thread and end on another. One shared ring would give that
  order too, but a producer that stalls after reserving its slot would block the rest.
- **The client keeps each queue's pending operations.** After an exception the engine's tables cannot be trusted, and after
  a crash they are gone. One path now ends the requests for every kind of stop.
- **No relay of wake-ups.** Woken callers used to wake the next ones, so one stalled thread delayed them all. The send thread
  takes those calls over instead.
- **Refusals under overload are local.** As events they would wait behind the backlog that caused them. After one refusal,
  a congested queue refuses new transactions by itself for 10 ms.
- **Value blocks are cached in the client.** Otherwise the cache-hit recipe would wake the engine thread.

## Faults that the tests found

- A session that ran out of indexes in a large `acquire_all` waited for a reply, and discarded that call's grants meanwhile.
- Failing each allocation in turn found a pool that counted an index without its chunk, and a double free in GCC 12's
  cleanup of a nested aggregate. Neither appeared when only every 37th allocation failed.
- A grant that was in the ring when the lease lapsed outlived its timeout and the 10 s bound. The client now undoes it.
- **Wrong guess: that a release can wait for earlier writes without the engine knowing.** The audit found 32 deadlock victims
  without a cycle in 16 s, because the lock still counted as its transaction's. `hold_at_least` could also have reused it. The
  dispatcher now announces each delayed release, end and down-conversion to the engine.
- The same wait had no deadline, so 99 requests outlasted a disk outage of 13 s. They now get their outcome after 7.5 s.

## Open

- A cancel reaches a grant that waits for a lapsed lease through the client's `CancelLog`. `cancel_requests()` misses it if the
  client does not know the lock's transaction: after `attach()`, or once a transferred fast lock's slot is reused.
- The client's tables of handles and values keep the size of their largest burst.

## The spin threshold

[A policy per thread](spinning.md) has since replaced this one.

A threshold of 70 µs made light loads slower than the peak: sleeping lengthens the idle periods, which keeps the node
asleep. Medians of three runs of 1.5 s, interleaved in one binary, on a contended 32-vCPU host:

| Highest mean idle period | `hot-row`, requests/s | p99 at 30,000 requests/s, µs | Cores per node there |
|---|---|---|---|
| 70 µs | 5,590 | 1,794 | 0.53 |
| 200 µs (chosen) | 13,390 | 500 | 0.99 |
| 400 µs | 13,625 | 512 | 0.98 |

No setting reaches the target of 0.35 cores, and lock time is the main figure, so latency decided. `workers` and
`threads` at peak varied more between runs than between 70 and 400 µs. In the most contended run, `threads` collapsed at
both.

At 200 µs, the first three pairs of runs at peak gave a p99 of 446 (469) µs against 393 (471) for abe284a. Nine further
pairs gave 438 (831) against 471 (504), so the two cannot be told apart. `rows` was 2.59 against 2.34 million.
