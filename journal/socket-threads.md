# Thousands of unpipelined clients

## Problem

With 1,000 to 5,000 client processes that each send one command at a time, a node carried 19,000 to 30,000 requests a second,
of the 37,500 that it needs. Pipelined, the same thread ran 650,000. So the commands were not the cost.

A transaction of `ticketing` has four requests and one release, so the target is 47,000 commands a second, or 21 µs each. Each
reply wakes a process, which takes 10 to 16 µs of the waker's time on an idle vCPU.

## A second wake-up per command

Counting the clients' voluntary context switches showed more than one per command. A client that has sent its command sleeps in
`recv`. When the node reads the command, Linux frees the client's send buffer and wakes that socket's waiters. The client finds
no reply, and sleeps again.

The node now reads a short input with `MSG_PEEK`, and removes it after the reply, when the client is awake anyway.

| 50 processes, 2,000 requests/s, 2 nodes | Context switches of the client per command |
|---|---|
| `recv` | 1.49 |
| `MSG_PEEK`, and `recv` after the reply | 1.00 |

It costs a third system call. Leaving many commands in the socket with `SO_PEEK_OFF` would save most of those, but a client with
a small send buffer would then block for ever.

## Threads

| Option | Result |
|---|---|
| A thread, a queue and a lock table per group of connections | Not built. Lock IDs are dense across the process, so each table would be sparse. `CLIENT LIST`, `CLIENT KILL` and a fence would cross threads, and each thread would spin or need a wake-up of its own. |
| Threads with queues of replies | Not built. A partial send and a close must then be ordered between threads. |
| One protocol thread, whose rounds divide their `recv` and `send` calls among helpers (up to 4d38300) | All state stays on one thread. But a woken client preempts its waker, and the round waits for that call. |
| One protocol thread, which leaves a copy of each reply to helpers (chosen, 8123bcc) | Only that connection waits. After a partial send the protocol thread repeats the call. |

A helper is woken for each four queued replies. So it needs no controller, and a light load starts no thread. `INFO` has
their number as `io_threads`.

One node with 2,500 session processes and 37,500 offered requests/s, on each of eight machines with 4 cores:

| Variant | Thousand requests/s, median (worst) |
|---|---|
| Rounds with a barrier, one helper (0e4fd55) | 34.0 (28.8) |
| Queued replies, no helper | 35.6 (27.6) |
| One helper | 35.4 (32.4) |
| One helper for each 16 replies | 35.7 (26.7) |
| Three helpers (chosen: one fewer than the cores, up to 8) | 37.8 (35.6) |
| One helper, and the default time slice (chosen) | 36.0 (32.0) |

The four rows in the middle asked for time slices of 300 µs. **Wrong guess: that this would keep clients from preempting the
server.** The barrier itself was worth 4%, and the larger limit 7%.

## What bounds it

The host's CPU. With 8 nodes and 20,000 processes on 32 vCPUs, 376a9e7 carried 237,000 of 300,000 requests/s at 118 µs of CPU
each, which is 28 cores. In a profile on 4 cores, the clients had 40% of the samples, the threads that read and wake them 25%, the
engine 9%, and a kernel thread of the VM that scans page tables 18%. A command needs five system calls in the node and its
client, and a switch to a process whose caches and TLB are cold. Two nodes with 5,000 processes on the large host
carried their 75,000 requests/s at a p99 of 6.1 ms. Eight machines with 5,000 processes each carried 154,000, since the network's
tunnel needs a core too. These are single runs.

## Pipelines

With the engine on its own thread, 50 pipelined connections fell from 650,000 to 406,000 commands/s. Commands run strictly in
order, so each now crosses to the engine and back. Also, one `LOCK` in eight has its master on the same node. That one
had no reservation, and now waited for its witness.

| Thousand commands/s, median (worst) | abe284a | 0e4fd55 | 376a9e7 | With reservations at the local master |
|---|---|---|---|---|
| One node, on each of eight machines with 4 cores | 461 (398) | 353 (261) | 401 (335), at 8c12ad1 | |
| 8 nodes, three runs | 660 (502) | | 458 (396) | 502 (409) |
| 8 nodes and one connection, one run | | | 49 | 119 |

The first row's gain is that of [cache prefetches](engine-throughput.md#prefetching) and queued replies together. In two earlier runs the
local reservations *cost* 15% with 50 connections, which hide each other's round trips. They stay for the last row. Linking a
connection's commands in the ring, so that the engine starts the next one itself, would remove the crossing. It was not built.

A Python lock and release take 0.73 ms, against 0.34 at abe284a. Each of the two commands passes the client's I/O thread, which
protects the protocol from signal handlers, and the engine's thread, both in each direction. Their shares were not measured.

[Hand-overs to the engine's thread](socket-hand-overs.md) have since removed the crossing for a single pipeline.

## Twenty thousand processes on one host

`scripts/benchmark sessions/peak/socket/hashed` has 245 times the p99 of `queue`. Nothing that was tried here improved it. [Two later changes](socket-limit.md) did.

Eight nodes on 32 vCPUs have 107 µs of CPU per request at peak, and use 97 to 101. A transaction has 6 requests and a release, so 7 round
trips, where an attached process has about 4. Each is five socket calls. A client sleeps 1.6 times per command; the commands and the
generator's three sleeps explain 1.43.

| µs per request, three runs at 5c60fc7 | |
|---|---|
| The generator | 19 |
| The clients inside their calls (the remainder) | 32 |
| The threads that send replies, mostly in `send`, which wakes the client | 25 |
| The server's thread | 13 |
| The engine's thread | 12 |
| The product, in all | 81 |
| Its floor: 7 [wake-ups of 36 µs](wake-order.md#floor) per 6 requests, with no socket call, engine or network | 42 |

The server's and the engine's threads each run for under half of the time, and wait in the run queue for the rest. With 8 vCPUs per node
(4 nodes, 10,000 processes, 150,000 requests/s) they do not wait, and **p99 is 2.7 ms** in one run.

Temporary switches, windows of 2 s, 300,000 requests/s offered. *Steal* is the time that the VM lost to its host.

| Variant | Thousand requests/s | p99, ms | Steal |
|---|---|---|---|
| Unchanged | 293, 291, 293 | 285, 419, 442 | 0–1% |
| Nobody spins | 272, 264, 276 | 671, 810, 742 | 0–2% |
| The same, with short time slices, pauses of 60 µs to batch, and a helper per 16 replies | 275, 273, 297 | 591, 755, 306 | 0–2% |
| The peeked input is removed before the reply | 259, 263, 276 | 784, 797, 721 | 0–2% |

An earlier sitting had single runs on a contended host, so only rows with equal steal compare.

| Variant | Thousand requests/s | Steal |
|---|---|---|
| Unchanged | 259 | 6% |
| Replies pass a `WakeQueue` with a window of 48; `SIOCOUTQ` tells whether a client has run | 188 | 7% |
| Real-time helpers | 249 | 9% |
| Real-time helpers, server and engine, without spinning | 233 | 5% |
| A real-time server, no helper, no spinning | 213 | 7% |
| The server's thread never spins | 261 | 1% |
| The server runs on the engine's thread | 263 | 1% |
| The third row of the table above | 301, with a p99 of 300 ms | 0% |

**Wrong guess: that the sockets lack only a bound on runnable clients.** The window lowered the throughput. Real-time priority
removed the waits in the run queue, but the engine then used 81% of a core instead of 22% to 48%, probably since its batches shrank.
What remains is fewer round trips: a client that pipelines, or attaches.
