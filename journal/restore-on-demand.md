# Restoring requested names first

## Problem

A new master granted nothing until every serving member had restored all its locks above NL. With the 2 million resident locks
in EX, a request that conflicts with nothing waited 115 ms on a quiet host and 219 ms on a contended one. Times of the phases showed
why: registration ended after 20 ms, the 218,000 restores after 87 ms, and the pass that unfreezes them after 108 ms. The wait grew
with the number of locks.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Unfreeze shard by shard | The last shard waits as long as before, and the target is a maximum. |
| Each member sends the hashes and modes of its lost locks, as bounds | A compatible request would read an invalid value although a PR holder survives. |
| The master demands each requested name from all members (chosen) | One more round trip, whatever the number of locks, and the values are exact. |

A requester has no index by name, and a permanent one would cost every request a cache miss. The scan that looks for lost locks
now builds a temporary one. That scan still grows with the number of locks, at about a tenth of the cost of restoring them.

A member answers a demand only when the locks are bound again, not when it has sent them. So the answer is right even if a stale
route sends a restore through a third node.

## Results

`interlock bench --workload ticketing --duration 3 --fault kill:3@0.5 --resident-mode EX` on 32 vCPUs, at commit 7434cf0 with
temporary switches.

| Variant | Runs | Stall, s | Longest conflict-free wait, ms |
|---|---|---|---|
| As committed | 3 | 160 (178) | 60 (60) |
| Without demands | 1 | 193 | 110 |
| Without the limit on a rebuild's messages per loop iteration | 1 | 198 | 59 |

## What went wrong

- **The first version gained nothing** in an unoptimized build on a busy host. The sparse scan ended a slice after 64 indexed locks,
  so indexing took 250 loop iterations, 136 ms in one trace. An indexed lock no longer counts as work.
- **I blamed the pacer,** which runs more slices the slower the loop is, and limited the messages per iteration. On the quiet host that
  does not change the longest wait. It stayed because the stall was 15% to 20% higher in both single runs without it.
- **The eviction of a paused node stalled requests again,** for 180 ms on the busy host. Its 218,000 EX locks each broadcast a mark, and
  each receiver searched the shard's marks for a duplicate. A new mark now needs no search. Not measured by itself.
- **An early grant could have read an empty value** for one that was lost, during a join: the master learned only from the full report
  that NL locks would follow. I saw it while tracing a needless invalid value that the stricter value check had found. Lost values now
  travel with the registration, and the answer to a demand says whether any other exists.

## The other misses had another cause

With a 5 s handler, a starved node or packet loss, the longest wait came seconds after the rebuild, on all nodes at once, and was
always a transaction's first request. Load control took the queue behind the slow holder for thrashing. With it off, the handler's
case fell from 60 to 23 ms at the same stall. See [load-control.md](load-control.md). The starved run's retryable errors were all on the
starved node, whose own completion queue did not drain.

At c1b2546, one pause of the hot table's master still engaged load control, for a stall of 269,981 s. I suspected the conversions of
the transactions that resume together after the recovery. With those ignored for 2 s more, six runs gave 1,313 to 1,610 s.
