# The ticketing example as a page-caching database

## Problem

The [former example](ticketing-recovery.md) wrote each row through to the disk, with two flushes per booking. An independent model's
prototype had a page cache and a log per node, and sold 9,500 bookings a second on four CPUs, against 60,000 when no page moved. One move of a hot page took 5.9 ms:
2.35 for the log, 2.26 for the page's write, 0.55 for its read, and 0.7 for the locks.

The target was 4 times the rate of moving pages through the disk, at a tenth of the p99.

## When a page changes

Passing the page with its grant removes the write and the read. With write-ahead logging, the holder still flushes its log first, so
the move would only become twice as fast.

| Option | Verdict |
|---|---|
| Change the page, and flush the log before it moves | Not built. A hot page moves at most once per log write. |
| Move the page with uncommitted changes | Not built. A crash of the first holder needs an undo in pages that others have changed since, and each commit depends on other logs. |
| Change the page only after the commit | Chosen. Row locks cover the time in between. A booking visits a hot page twice, but no move waits for a log, and recovery is only redo. |

The baseline, `--pages-through-disk`, is the same engine, so its moves wait for no log either.

Each row has the commit number of its last change. Redo is then idempotent and commutative, so the logs need no merge, and a torn page needs no full image in the log.

## Recovery

| Option | Verdict |
|---|---|
| Adopt the pages that no member has and the unfinished rows, complete, and then repair | Built first, and removed before it was committed. It passed with pages that move through the disk. With transfers, a member's grant can be in flight during the adoption, and be judged `on_disk` after the completion. |
| Start from the members' unwritten copies, and replay only the failed nodes' logs | Not built. A node that fails during the recovery invalidates the set of logs, which the handler would have to notice for each page. |
| Take each page of the failed log, rebuild it from the disk and all logs, and then complete | Chosen. The invariant is one line, and the handler uses no page state. Concurrent rebuilds share incremental reads of the logs. |

The cost is that the failed node's other locks stay retained until its last page is written, and that the handler reads the members' logs too.

## What went wrong

- **Two crashes stalled the sale for 6 to 8 s.** All six runs with random faults showed it, and none lost a booking. A second failure freezes
  names. A member held such a page in EX, the adoption got `conflict`, and no other request could reach that member before the recovery ended. A refused
  adoption now sends blocking notices.
- **That alone changed nothing.** The handler also asked for NL with `fail_if_retained`, and that request waited on the frozen name until the 10 s
  bound. It now has a timeout. With both, the longest gap of the same six runs was 0.8 to 1.9 s, as long as the pauses and partitions in them.
- **`--skip-recovery` passed the audit once.** On a slow disk, other servers had already fetched and written every page of the killed one. The demo's victim
  now first confirms a booking on pages that nobody else uses.

## Measurements

Four CPUs of a busy virtual machine, whose disk others used too. Each row has three alternating runs of 4 s. Eight nodes spin on those CPUs, so each hop
waits for the scheduler, and both variants are bound by it.

| Nodes, sessions | With grants: bookings/s | p99, ms | Through the disk: bookings/s | p99, ms |
|---|---|---|---|---|
| 8, 640 | 3,118, 2,811, 2,913 | 726, 797, 721 | 2,368, 2,027, 2,581 | 990, 1,053, 868 |
| 2, 160 | 15,560, 15,303, 15,585 | 31, 36, 30 | 7,900, 8,721, 7,749 | 52, 47, 52 |

### On 32 cores

Three alternating rounds of 7 s on a 32-vCPU AMD EPYC virtual machine, with temporary timers and switches. **Both targets are missed.** No run lost a booking.

| Variant | Bookings/s | p99, ms |
|---|---|---|
| With grants | 61,623, 66,031, 49,915 | 26.7, 33.8, 27.5 |
| Through the disk | 16,519, 18,930, 17,742 | 152, 108, 115 |
| With grants, confirmed as soon as the log is durable | 63,602, 73,667, 75,899 | 22.3, 19.9, 21.2 |
| The same through the disk | 16,788, 25,061, 21,037 | 147, 74, 97 |
| With grants, and the seats in EX at once | 49,904 | 23.2 |
| With grants, and both table locks at once | 72,424 | 20.1 |
| With grants, and all three changes | 83,656 | 16.8 |

None of the three changes is on main. Single runs follow the disk, whose median log write varied from 3.1 to 5.9 ms, and so do not show what each gains.
The early confirmation is the next to build: it helps in all three rounds, but it helps the baseline too.

| Step of a booking on one node, in the first round: p50 / p99, ms | With grants | Through the disk |
|---|---|---|
| Table locks | 0.1 / 0.9 | 0.0 / 0.2 |
| Seats in PR | 0.4 / 2.4 | 0.2 / 1.2 |
| The page's first visit | 1.0 / 6.0 | 7.6 / 63.9 |
| Seats in EX | 0.2 / 2.4 | 0.0 / 2.7 |
| The log | 5.7 / 16.2 | 9.6 / 22.3 |
| The second visit | 0.4 / 6.1 | 0.0 / 78.9 |

A page visit's p99 is a tenth of the baseline's. What remains is the log: one write took 3.2 to 5.0 ms, and a booking waits for one and a half.
I had expected 1.3 ms. Two writes in flight, and a log whose blocks are allocated in advance, are not measured. No checkpoint ended within the three
default runs, so they understate its cost. The runs above 70,000 bookings/s each had eight.

After one crash, the rate was back within 2 s. The restart of all nodes took 9.4 to 10.5 s, since the eight recoveries run in turn, and each reads the logs and
writes its pages again.
