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

That first design met the target for try-locks on one node, missed it by a tenth for try-locks on eight, and missed it widely
for locks that may wait on eight. [Prefetches](#prefetches) replaced its overlap.

## Which commands share a round trip

- **None.** The "no overlap" row: 4.8 times slower.
- **Releases, and locks that cannot queue, on different names** (the first design; last in 98cef3a). The connection's own replies are those of
  sequential execution, which a test checks with 5,000 random commands. The price: another client's racing try-lock can see
  two overlapped commands take effect in either order. A release never starts before an earlier lock or write completes,
  since that would break lock coupling. Two messages about one name never travel together, since a forwarded request can be
  overtaken.
- **Speculate on locks that may wait** (not built): send them as try-locks, and undo the later ones if an earlier one
  queues. The connection would briefly hold a lock that, in order, it has not asked for yet, and others would get a false
  `CONFLICT`.
- **Prefetch** (chosen later): look ahead in the input, and take a revocable right on the next names, as a delegation is. The
  `LOCK` is then granted locally in its turn, and another node's request recalls the right first, so nothing is observable.
  It needs a new engine operation.

## Prefetches

The overlap was a fault, not a price. With the master of the first name paused, a second client saw the pipeline's second
try-lock held, or its second release done, before the first. A user who reads "commands run in order" does not expect that.
Two tests in `tests/test_socket_pipelines.py` fail on the first design.

The server now runs one command at a time, with no exception. Its speed comes from two hints to the engine, which leave a
recallable lock at the master:

| Hint | The master records | In the command's turn |
|---|---|---|
| `prefetch_lock` | a reservation, only if nothing conflicts or waits | a local grant, and an update 1 to 4 ms later |
| `prefetch_release` | that the held lock is recallable | a release that needs no acknowledgement |

A recall drops an unused reservation. So it never causes a conflict, a wait or a deadlock: it belongs to no transaction and
has no position. The alternative was an explicit reserve and claim by ID, which would save the second parse and a hash
lookup. Hints won because they have no semantics: the simulator calls them at random and records nothing, and every
existing checker then proves that they have no effect. Of 7 planted bugs, 1,200 seeds caught 5. One of the other two, a
value written without an acknowledgement, now has a script. The other removed the engine's lease check, which the hand-over
repeats.

The costs: a third message per lock that is held longer than 1 ms, and a paused node delays requests for its prefetched names
until it resumes or is evicted, as with an upgrade right. If it dies with a reservation in PW or EX, an empty value block
that NL locks keep becomes invalid. A value block with bytes rules such a reservation out.

Prefetches alone did not win. These are thousands of commands per second for `LOCK` that may wait, on 8 nodes with 50
connections at depth 64. The host's speed drifted by 2x, so only the columns of one row compare.

| Change | Before | After | Valkey | Runs |
|---|---|---|---|---|
| Prefetches, against the overlap of `NOWAIT` locks | 716 | 508 | 641 | 1 |
| Confirmations travel with later reservations, not by timer | 494 | 535 | 447 | 3 |
| Rounds of 100, 250 or 600 µs | | 406, 388, 460 | 362 | 6 |
| The background thread waits 4 ms, not 1 | 411 | 452 | 365 | 5 |
| The same, and rounds of 1.2 ms (chosen) | 411 | 593 | 365 | 5 |
| `MAP_POPULATE` for pools (dropped) | 539 | 393 | 413 | 3 |
| Huge pages for pools (dropped) | 539 | 321 | 413 | 3 |

The profile showed the largest cause. A busy server always found events in its queue, so it never acquired the event loop.
The background thread ran it, with a third of the samples, and the two threads contended for the engine's mutex and its
cache lines. Now a poll that watches a descriptor takes the loop over, and a round ends before the background thread would
take it back. The guess that short rounds would help, by keeping the masters spinning, was wrong: each round costs seven
sends. A fast path for RESP lengths of one or two digits was not measured by itself.

The lead of that last run did not repeat. `scripts/benchmark --repeats 4 'socket/depth-64/*'` then gave 573 on 8 nodes (531 with
`NOWAIT`), 523 on one node (544), and 574 for Valkey. So every row is about level with Valkey, and none wins clearly. On one node,
strict order costs about a tenth for `NOWAIT` (398 against 451, Valkey 379).

What bounds it now is one thread. On one node, 30% of its time is cache misses in the master's tables, one after another. Looking
the next names up together would overlap them; that was not built. On 8 nodes, a quarter of its time is `send()`, most of that waking masters and the client, and no
other function exceeds 5%. `redis-benchmark` is not the limit: `ECHO` reaches 3 million a second.

One connection on 8 nodes, median µs per pipeline:

| Pipeline | Overlap | Prefetches |
|---|---|---|
| 32 times `LOCK` and `UNLOCKALL` | 1,928 | 269 |
| The same with `NOWAIT` | 1,246 | 275 |
| 64 `UNLOCK`, just after their locks | 409 | 181 |
| 64 `UNLOCK`, 4 ms after their locks | 441 | 666 |

The last row is the price of order: the first release and the prefetches take one round trip to sleeping masters.

## The Python client

A lock and its acknowledged release took 458 µs. A reader thread passed each of the three messages to the caller, which
cost two more wake-ups each, and a `Future`. Now the waiting thread reads the socket itself.

| Median µs, 3,000 pairs | Reader thread | No thread |
|---|---|---|
| Master on the same node | 265 | 114 |
| One remote master, which spins | 265 | 192 |
| Masters on all 8 nodes | 458 | 314 |

In the same run redis-py took 338 µs on the node socket, and 181 µs for `SET NX PX` and `DEL` on Valkey. The rest of the last
row is two round trips to masters that sleep, since each gets a request only every 2 ms. Only spinning on an idle node would
remove that.

`interlock status` was left as it is. `interlock --version` takes 14 of its 26 ms, nearly all in the dynamic loader and the
kernel, for 26 shared libraries, half of which libnbd brings in. The rest includes nine TLS handshakes.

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
