# Requests per engine thread

## Problem

`rows` reached 2.7 million grants a second at a p99 under 1 ms, 1.2 times Valkey's best. The target is twice Valkey's.
A third of the try-locks are refused, and that share rises with the sessions. So the unit below is an *attempt*: one
request, its answer and, if it was granted, its release, in both roles.

## Roofline

A 32-vCPU AMD EPYC VM with a nominal 2.6 GHz and no hardware counters. Times are `perf record -a` samples of one run with
2,560 sessions, at 5.5 million attempts a second, with read-ahead. Instructions are from callgrind on three nodes.

| Per attempt, outside the spin loops | Thread | µs | Cycles | Instructions |
|---|---|---|---|---|
| Rings, requester, master and witness | engine | 1.35 | 3,500 | about 7,500 |
| `epoll_wait` | engine | 0.11 | 290 | |
| `send`, `recv` and `poll`; falls as packets grow | send | 1.16 | 3,000 | |
| AES-GCM | send | 0.15 | 400 | 420 |
| Client library, load generator and history | application | 0.60 | 1,600 | about 3,600 |

Eight engines at 1.35 µs make 5.9 million attempts, or 3.8 million grants. Twice Valkey's 2.2 million needs 1.15 µs. The
`none` backend, which does no lock work and grants everything, reached 9.5 million with the same sessions.

The engine's profile is flat: no function has 5%, and about 150 share the rest. So the choices were to give the engine's
thread nothing but lock work, or to have several engines.

## Read-ahead on the send thread

The send thread used to make only the `send` calls. It now encrypts too, and receives and decrypts.

| Option | Verdict |
|---|---|
| An I/O thread that owns the sockets | Not built. It adds two hand-offs to each hop at light loads, and its preemption stops the node. |
| A second epoll instance for that thread | Not built. Each packet would run two wake-up callbacks, also while the thread sleeps. |
| The thread reads ahead with `poll`, and the engine reads whenever nothing is ready | Chosen. It needs no switch between modes, and the thread may stop at any time. |

Million grants a second, with the p99 in µs in parentheses. Temporary switches in one binary; two interleaved runs of 1.5 s.

| Variant | 1,536 sessions | 2,560 sessions |
|---|---|---|
| All changes | 3.18 (590), 3.23 (582) | 3.28 (1,450), 3.68 (803) |
| No read-ahead | 2.63 (840), 2.63 (762) | 2.86 (1,884), 3.13 (1,712) |
| No prefetch instruction for reads | 3.20 (618), 2.90 (1,278) | 3.17 (1,532), 3.51 (2,097) |
| No prefetch of completions, or for the rings' writers | 3.16 (680), 3.06 (594) | 3.32 (1,393), 3.57 (1,483) |
| Also send between the operations and the packets of an iteration (dropped) | 3.17 (598), 3.20 (606) | 3.27 (1,466), 3.28 (1,688) |
| `send_thread_threshold_percent = 5` | 2.88 (635), 3.27 (586) | 3.40 (860), 3.90 (897) |
| No send thread | | 2.51 (1,425) |

Read-ahead gains 22% and 16%. Encryption on the send thread had no switch, and was not measured by itself. Nor was the
later change that skips three of four `epoll_wait` calls, whose limit is 6%.

The row with a threshold of 5 showed a fault in the start rule. A saturated engine sends large packets, so `send` takes
*less* of its time, and the thread stayed off when it was needed most. The threshold is now halved while seven of eight
iterations follow no idle period. A quarter was too low: the thread then started on machines with 4 cores, where the
network's tunnel needs that core, and gave 1.38 million against 1.51 without it (medians of three).

The first version ignored the other sockets as soon as one was being read ahead. A thread preempted in `recv` would have
stopped all input. Only completed input has that effect now.

## Prefetching

The lookup by name at the master was the largest item, with 9% of the engine's samples on a busy host. The index now uses linear
probing, and the engine loads the slots and records of 32 messages together. The gain is about 4%, which is within the noise,
as it was [the first time](memory-layout.md#tried-prefetching). It stays for the larger tables of the
[pipelined socket](socket-threads.md#pipelines), and because an index without tombstones made the block cache unnecessary.

**GCC 12 removed the prefetches of records without a warning.** The profile still showed the miss, and `objdump` showed no
prefetch instruction: a function that only prefetches counts as having no effect. An empty `asm volatile` keeps it.

## Not adopted

- **Link-time optimization with larger inlining limits** (`inline-unit-growth=200`, `max-inline-insns-auto=100`): 10,700
  instructions per attempt against 11,600, and about 40% more code. It was not timed.
- **Partitions.** One engine is now the bound, so this is the remaining step, and it was not built. The requester and the
  master each have about half of the engine's time, so two threads could at best halve it. But a fourth busy thread per node
  fills this host, where [four shards](engine-shards.md) were slower than three. And the roles share `NodeContext`, the
  rebuild and the order of local messages, none of which the simulator runs in parallel.

## Result

Commit 376a9e7, three interleaved runs. The vCPUs waited 22 s for their host in the first round, 5 s in the second and 2 s in the third.

| Million grants a second (p99, µs) | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| 3,072 sessions | 2.70 (4,063) | 3.44 (971) | 3.93 (877) |
| 2,048 sessions | 1.62 (6,816) | 3.00 (1,221) | 3.55 (668) |
| 0e4fd55, before these changes; 1,536 sessions | 2.31 (1,262) | 2.29 (1,196) | 2.42 (942) |
| abe284a, 1,536 sessions | 2.06 (1,303) | 2.25 (938) | 2.65 (1,171) |
| Valkey, 512 sessions on two shards each | 1.46 (594) | 1.73 (684) | 1.78 (545) |

The first round may show a cost: a node now needs two threads to run at full speed, so it loses more when a vCPU is descheduled.
Ten times the peak of `ticketing` is carried now, in one run.

## Long transactions

`long-transactions` has a p99 of 144 ms against Valkey's 10. **Wrong guess: that this is a gap in the lock manager.** About 900 of its
transactions run at once and hold 30,000 of 20 million rows, so 5% of them meet a holder and wait for the rest of its 180 ms. The Valkey
backend gives every lock a unique name, and never waits. `long-disjoint` is the same trace without conflicts. In one quiet run its p99
was 8.9 ms on Interlock, 10.4 on Valkey and 6.8 on `none`. Up to 100 sequential round trips bound it, so even `none` is at 0.65 of Valkey,
where the target is 0.5. Only a caller that knows its next names can remove them, with `prefetch_lock` or `acquire_all`.

## Separate machines

With a round trip of 3 ms, `rows` needs 32,768 sessions, and half of their try-locks are refused, on Valkey too. The `none`
backend made 4.67 million requests a second there. With the same share of refusals that is 2.3 million grants, or 1.9 times
Valkey. **So a lock manager that does no work would not quite reach twice Valkey's rate.** More sessions only add refusals: 65,536 gave
1.39 million against 1.38.

The request window was one bound: 16,384 instead of 512 gave 1.30 million against 1.13, and a p99 of 29 ms against 56 (one run
each). The window exists to bound queues, and a slow link holds requests that are in none. So it now grows with the shortest round
trip. The engine's thread is the bound after that, with about 1.9 µs per attempt on those vCPUs.
