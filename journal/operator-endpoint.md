# The operator endpoint

## Problem

An operator must be able to ask any node, embedded ones too, about 2 million locks while the cluster
runs at peak, without moving the p99. The engine is single-threaded behind one mutex, and the event
loop runs on the application's own threads. So whatever the endpoint does under that mutex, or in that
loop, is added to some transaction's lock time.

All timings here are from a machine with a load average of 70 to 90 on 32 cores. They are provisional.

## Where the connection arrives

Three designs were considered, and only the last was built.

| Design | For | Against |
|---|---|---|
| A second port per node | No change to the transport | Another key and firewall rule. The membership record has only the peer address, so a member that the operator's file does not list could not be found. |
| The peer port, dispatched on the Hello | No new framing | The TLS handshake, with its key exchange and its read of the key file, runs in the event loop. The TLS state would then have to move to another thread. |
| The peer port, dispatched on one byte before TLS | The loop pays an accept and a one-byte peek | One more system call per incoming peer connection |

The endpoint reuses the transport's connection, TLS context and poller on a thread of its own, and so
does the client. One connection carries one query. `blockers` therefore makes three handshakes per node,
which is cheap because none runs in the event loop.

## Slice size

`locks` over one node's 250,000 locks during `ticketing` at 300,000 requests/s, timed inside the mutex
by temporary instrumentation. Each row is the two scans made with that size, one unfiltered and one by name.

| Slots per slice | Median hold | p99 hold | Whole command |
|---|---|---|---|
| 64 | 2.2, 2.6 µs | 22, 26 µs | 2.1, 2.8 s |
| **256** | 5.7, 7.2 µs | 43, 48 µs | 0.63, 0.93 s |
| 1,024 | 19, 30 µs | 202, 434 µs | 0.30, 0.57 s |
| 4,096 | 94, 108 µs | 0.6, 2.0 ms | 0.25, 0.29 s |

The mutex is held for 7 to 16 ms per scan at any size, about 35 ns a lock. The pause after each slice
decides the command's duration. At 256 the median hold is far below a thread wake-up (34 µs or more),
and the command still ends within a second. All queries share one pause, so many operators together
take no larger share of the mutex than one.

Since a scan's duration grows with the table, a fixed timeout would either be long or mark a healthy
node as silent. The node sends an empty chunk every 50 ms, and the timeout bounds silence.

Most of a slice's cost could have been copying names and labels. Once an unfiltered `locks` has its first
`limit` names, it compares under the mutex and copies only a lock that can still enter the list.

The effect on the p99 itself could not be measured on that machine: the benchmark's p99 with no lock
manager at all was 70 ms.

## What `blockers` transfers

Masters know no transaction IDs, so the tree comes from the requesters, in two rounds. The first reads
the pending requests, whose pool is small. The second sends back the contended names and the waiting
transactions. Each node returns counts by mode, its few oldest holders, and every holder that waits
somewhere, because those are the inner edges of the tree. So 5,000 holders cost a few entries.

Rejected: one round that selects holders by their `has_blocked` flag. The flag outlives the blocked
request, and it is not set while a request is stuck before its master has queued it, which is a case
that an operator needs to see.

The tree's vertices are resources and not transactions. With transactions, the DDL and its 2,000 waiters
would hang under each of 5,000 holders. Root blockers are a separate ranked table above it.

The two rounds are not one instant. At peak most waits last milliseconds, and some resources then show
waiters but no holder. The text says so. A stall, which is what the command is for, does not move.

## Hot resources and latency

Counting by name would add a hash lookup to each request. The requester samples instead: a countdown per
request, and a ring of 2,048 names with weights. The interval adapts to about 1,000 samples a second, so
a quiet node counts every request. It is drawn at random from a fixed seed, because a constant interval
locks on to one step of a repeated transaction, and sampling by time would always pick the first request
of a batch. The histogram uses the engine's time and reads no clock. Both together cost 2.9 ns per request
in a loop with warm caches. At peak, `top` estimated 51,600 and 24,900 requests/s for the two tables, whose
true rates are 50,000 and 25,000.

## Found by using it

- `abort` did nothing for a request outside a transaction, although `blockers` prints an ID for it. The
  ID contains the lock ID, and the requester now resolves it.
- The systemd units want a read-only /etc, and `init` put the image and sockets beside the
  configuration. It has `--state-directory` now.
- The test of partial results uses a suspicion timeout of 600 s, and its waiter vanished after 8 s. It
  did so on a healthy cluster too. The stall monitor called a peer silent after a fixed 600 ms, while
  peer heartbeats come every quarter of the suspicion timeout.
- Leases do not lapse together. Just after the disk died, `status` saw one valid lease and suggested that
  only the operator's host was affected. It now says so only while every member has its lease.

## What the commands cost at peak

Commands that ran back to back raised the p99 from 381 to 510 µs. The guess was scheduling: process starts and TLS
handshakes that preempt a spinning engine thread. That was wrong. These are three interleaved runs of
`interlock bench --workload ticketing --duration 3`, on commit 213b086 with temporary switches. The 32 vCPUs waited for
their host for 2% to 11% of their running time, which gave every variant outliers of milliseconds.

| Beside the load | p99, µs | p50, µs |
|---|---|---|
| Nothing (9 runs) | median 520, from 436 to 2,114 | 142 |
| `interlock --version`, 100 a second | 485, 510, 9,765 | 141 |
| `status` | 477, 4,358, 46,924 | 202 |
| `blockers` | 635, 971, 24,642 | 195 |
| `locks` | 725, 791, 1,229 | 206 |
| All commands | 664, 713, 4,588 | 180 |
| All, with the endpoint's thread kept off the engine's core | 684, 827, 3,178 | 176 |
| All, with that thread in `SCHED_IDLE` | 594, 631, 1,622 | 172 |
| All, with slices of 64 | 1,057, 2,032, 2,867 | 209 |
| All, off that core, with slices of 128 and pauses of 400 µs | 430, 537, 819 | 138 |
| **All, with pauses of 1 ms** | **453, 508, 524** | **134** |

The cause is the rate of slices in the scan of all locks. Smaller slices made it worse, which suggests that the hand-over
between the two threads costs more than the records. `status` has one run at the baseline and two outliers, so this series
does not settle its cost alone.

A pause of 1 ms cut the commands per run from about 60 to 23. So a listing uses it only above 10,000 grants a second. A stalled
or idle node answers at full speed, and so does the scan of `terminate`. That condition was added after the measurement.
