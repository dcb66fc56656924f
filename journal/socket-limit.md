# The socket's limit with thousands of client processes

## Problem

`interlock bench --seed 4421 --workload ticketing --names hashed --duration 4 --session-model socket` had a p99 of 47 to 784 ms, against 0.4 for
one queue. [Earlier attempts](socket-threads.md#twenty-thousand-processes-on-one-host) had found no gain, and no measured limit.

## Method

One 32-vCPU host with 8 nodes, 16,384 client processes and 300,000 requests/s, which are 350,000 commands/s. Temporary switches changed between phases of
about 1 s within one run. The host's speed drifted by more than most effects, and a collapsed phase spoils the next. So only the interleaved tables support a
decision; the other figures are single phases.

## Limit

Each command needs a `send` and a `recv` in the client, a poll, a `recv` and a `send` in the server, and one wake-up of a process with cold caches. An echo server that answers
each read with `:1` does only that. It replaced the nodes under the unchanged benchmark, with one thread per node:

| Server | Client | p50, ms | p99, ms | Busy cores |
|---|---|--:|--:|--:|
| Echo, sleeping in `epoll_wait` | hiredis | 0.68 | 7.7 | 14.1 |
| The same | Fixed buffers, no allocation | 0.66 | 10.2 | 13.1 |
| The same, with `MSG_PEEK` | Fixed buffers | 0.66 | 8.1 | 12.5 |
| The same, spinning | Fixed buffers | 0.43 | 1.9 | 15.0 |
| Interlock, before | hiredis | 4.5 | 32 | 26.9 |

The echo server uses 15 µs per command, most of it in the interrupt that wakes an idle vCPU. The clients and the generator use 25 µs, of which hiredis has 3.
**The benchmark's client is not the bottleneck**, so it is unchanged: users have such a library too.

## Where the time went

Per node, in percent of a core:

| Thread | Runs | Waits in the run queue |
|---|--:|--:|
| Engine, about half of it spinning | 88 to 96 | 4 to 11 |
| Send thread | 12 to 53 | 10 to 18 |
| Socket server | 53 to 62 | 38 to 46 |
| Its helpers, together | 14 to 37 | 37 to 129 |

Meanwhile 13% to 18% of the host was idle. A write to a Unix socket wakes the reader on the writer's core, unless the kernel finds an idle one. Linux shortens that search as
the utilization rises, and omits it from 85%, which is where every slow run settled. So each reply put a client in front of the thread that sent it.
In a trace, the server's thread was preempted 25,000 times, and resumed on another core twice.

## Changes

1. **The send thread leaves its core to the clients (kept).** The server's thread reads its own count of preemptions every 16 ms. Above 2,000 a second, it suspends the send thread for 100 ms.
   That thread's own test for a shared core asks for a loss of 25%, and it often lost less.
2. **Real-time helpers (61be834f, removed)**, like the [threads that wake sessions](wake-order.md). A client then no longer preempts a helper, and their wait falls to 1%.

p99 in ms, in five interleaved rounds of one run, during which the host became faster. A switch turned the send thread off. Each phase took 0.7 s, in the order of the rows below,
except that the real-time variants came in the order 5, 4, 3. So the second row may have inherited a backlog from the first.

| Variant | 1 | 2 | 3 | 4 | 5 |
|---|--:|--:|--:|--:|--:|
| Before | 165 | 136 | 26 | 12.6 | 10.2 |
| No send thread | 88 | 321 | 7.6 | 4.2 | 3.1 |
| That, and real-time helpers | 7.6 | 16.8 | 3.4 | 3.0 | 3.3 |
| That, with a helper per 2 replies instead of 4 | 28 | 7.0 | 8.4 | 3.7 | 3.8 |
| That, with a helper per reply | 44 | 14.1 | 9.2 | 3.0 | 4.7 |
| No send thread, and the client with fixed buffers | 70 | 23 | 2.9 | 3.7 | 8.0 |

Then the whole command ran on a second, slower host of the same size, in three alternating rounds with 5% of the names checked. Every Interlock variant saturated it, at 96 to 100 µs of CPU per request.
None had a violation or a demotion.

| Variant | p50, ms | p99, ms | Thousand requests/s |
|---|---|---|---|
| Before | 126, 46, 17 | 510, 371, 79 | 300, 299, 299 |
| **Change 1 (chosen)** | 28, 61, 14 | 102, 394, 41 | 299, 300, 299 |
| Change 2 | 28, 283, 11 | 508, 793, 333 | 296, 289, 298 |
| Both | 199, 147, 17 | 1,019, 549, 501 | 282, 286, 301 |
| Echo, one spinning thread per node | 457, 153, 327 | 994, 927, 763 | 270, 288, 289 |
| Echo, two: **the limit** on this host | 0.87, 0.67, 0.75 | 6.4, 2.7, 3.8 | 299, 299, 299 |

**Wrong guess: that short phases predict whole runs.** Real-time helpers won there, and lost here, probably because they take the core of the server's thread, which is the bottleneck of a backlog.
They also cost 8% with `redis-benchmark -c 50` at depth 1 on 4 CPUs (104, 113 and 95 against 94, 105 and 87 thousand commands/s, with both changes), and nothing at depth 64.
One run with them on the first host started in a collapse and had two demotions; its cause was not found. Change 1 gains on a host with some headroom; on the saturated one its range overlaps the old one.

## What failed

| Variant, without the send thread unless noted | p99, ms |
|---|---|
| The server's thread never sends; real-time helpers do | 11.7, 30, 18 |
| Helpers are real-time only while they have work, so that the kernel wakes them on idle cores | 60, 31 |
| The same for one wake-up in 32, or on the server's core | 5.5, 6.4, 7.1, 9.3: no better than permanent priority |
| The server's thread is real-time, and does not spin | 126; 214 if the engine does not spin either |
| It spins without `sched_yield`; the same at nice -10 | 16; 98 |
| Nobody spins, with the send thread | 32, against 17 |
| No helpers, with the send thread | 583, at 258,000 requests/s |

**Wrong guess: that the server's thread should never wake a client.** A client that runs on its waker's core needs no interrupt, so that wake-up is the cheapest. Every variant that used more CPU in total was slower.

## Two engines on one core

A timeline of one run with both changes showed two engine threads on the same core for up to 5 s, each with 48% of it. Linux picks a core when a thread wakes, and a spinning engine never does.
A prototype let the engine's and the server's thread sleep for 50 µs after 8 ms in which it never slept and got under 60% of a core. On the second host, p99 in ms:

| Load | Without | With |
|---|---|---|
| `socket`, with both changes | 1,019, 549, 501 | 986, 566, 206 |
| The same with seed 9 and 20,000 sessions | 872, 839, 583 | 508, 646, 608 |
| `processes`, 20,000 | 2.3, 2.0, 1.1 | 1.7, 1.9, 0.99 |
| `queue` | 0.42, 0.35, 0.39 | 0.41, 0.39, 0.41 |
| `national`, 16 million locks | 6.2, 6.2, 5.9 | 6.1, 6.1, 6.5 |

The ranges overlap, and it touches every workload, so it is not on the main branch. It halved the median of `socket` in three of six pairs, and deserves more runs.

## What stands in the way

The aim of twice the limit is missed: 41 to 394 ms against a limit of 2.7 to 6.4 on the second host. On the first, phases reached 3.1 to 4.2 ms against 1.9, but only while it was fast.

- **CPU.** The echo server's run takes 46 to 49 µs per request, and Interlock's 96 to 100, of the 107 that 32 vCPUs have. The engines and their network are most of the difference: with `queue` the whole run takes 54, much of it spinning.
  p99 is a few milliseconds only below about 75% utilization.
- **One thread per node reads all commands.** Even the echo server collapses with one thread on the second host, and needs two. The server's thread gets only 30% to 60% of its core in a backlog.
  Threads that each read, run commands under a mutex, and reply would let another continue while one is preempted. That was not built.
