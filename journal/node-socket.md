# The node socket

## Problem

The socket promises that pipelined commands run in order, and it should beat one Valkey instance when pipelined. Valkey
answers from its own memory. A lock usually has a remote master, so strict one-at-a-time execution costs a round trip per
command.

All figures are provisional: a 32-core machine with a load average of 30 to 85 from unrelated builds, first-requester
placement, no delegation. The load is `valkey-benchmark -c 50 -P 64 -r 2000000` with `LOCK k:__rand_int__ CR [NOWAIT]`,
against `SET k:__rand_int__ v NX PX 30000` on a Unix socket. Figures are medians of three interleaved runs. CPU is that of
the serving process.

| Nodes | Command | Variant | Commands/s | CPU µs per command | Valkey in the same runs |
|---|---|---|---|---|---|
| 1 | `NOWAIT` | as built | 393 k | 1.9 | 305 k, 2.6 µs |
| 1 | `NOWAIT` | no deferred output | 363 k | 2.1 | |
| 1 | may wait | as built | 275 k | 2.6 | 320 k, 2.6 µs |
| 1 | may wait | no deferred output | 126 k | 5.3 | |
| 8 | `NOWAIT` | as built | 254 k | 3.0 | 278 k, 2.8 µs |
| 8 | `NOWAIT` | no overlap | 53 k | 12.7 | |
| 8 | `NOWAIT` | no deferred output | 248 k | 2.8 | |
| 8 | may wait | as built | 55 k | 14.4 | 322 k, 2.5 µs |
| 8 | may wait | no deferred output | 58 k | 15.3 | |

So the target is met for try-locks on one node, missed by a tenth for try-locks on eight, and missed widely for locks that
may wait on eight.

## Which commands share a round trip

- **None.** The "no overlap" row: 4.8 times slower.
- **Releases, and locks that cannot queue, on different names** (chosen). The connection's own replies are those of
  sequential execution, which a test checks with 5,000 random commands. The price: another client's racing try-lock can see
  two overlapped commands take effect in either order. A release never starts before an earlier lock or write completes,
  since that would break lock coupling. Two messages about one name never travel together, since a forwarded request can be
  overtaken.
- **Speculate on locks that may wait** (not built): send them as try-locks, and undo the later ones if an earlier one
  queues. The connection would briefly hold a lock that, in order, it has not asked for yet, and others would get a false
  `CONFLICT`.
- **Prefetch** (not built): look ahead in the input, and take a revocable right on the next names, as a delegation is. The
  `LOCK` is then granted locally in its turn, and another node's request recalls the right first, so nothing is observable.
  It needs a new engine operation. It is the way to close the "may wait" gap.

## Deferred output

A pipeline of locks that may wait completes one reply per event, and the first design wrote each with its own system call.
Output now waits while the connection has a pending reply that is not in a queue, for at most 1 ms or 16 KiB. Pushes are
never deferred. By itself this gives 2.2x on one node. On eight it gave nothing; there a round trip on the loaded machine
took about as long as the 1 ms bound.

## The table of locks

The server needs each lock's connection, to route notices and to refuse another connection's ID. The first version was one
`unordered_flat_map`. With a million locks its cache misses were 27% of the profile, and its rehashes showed in the tail. A
direct-mapped table on the ID's low bits replaced it. By itself, on one node with `NOWAIT`, under `perf record`: 257 k to
366 k commands/s, 4.7 to 3.0 µs of CPU, and a worst latency of 100 ms to 21 ms.

## The parser

hiredis has a reader for replies, and it allocates an object per element and has no limit that applies to a declared length.
So arrays have a parser of their own, which returns views into the input. Inline commands go through `sdssplitargs`, to get
the quoting of Redis.

## Edge cases

| Case | Choice |
|---|---|
| `CANCEL` of another connection's live lock | `ERR`; only an unknown ID gives 0. |
| The count of `UNLOCKALL` | Held locks. Pending requests are cancelled, and not counted. |
| A declared length over the limit | `ERR`, then close, as Redis does. Skipping the bytes would hang a client that never sends them. |
| Commands sent just before a close | They get one turn. Running them all would keep a dead client's locks for as long as its writes take. |
| A node resumes from a pause | Lock commands wait up to 500 ms for the lease or the fence. Otherwise `VALUE.GET` or a local `CONFLICT` would answer from an evicted incarnation. |

## Faults found

- Lock IDs had 63 bits. A client that parses integers as doubles would lose the low bits, which are the index. They now
  have 53.
- A connection that closed in the same turn as its `CANCEL` was never freed: the reply awaited an event that was dropped with
  the lock. The scripted tests all passed; the leak check after the random pipeline test found it.
