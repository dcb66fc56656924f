# Leases: evicting a node that cannot keep one, and overlapping the wait

## A node without a lease

**Problem.** With a disk round trip of 310 to 480 ms, every renewal is confirmed after its lease has ended. The
node's heartbeat still advances and its links work, so no rule evicted it. Masters granted it locks that it never
delivered, and the cluster went from 57,000 commits/s to 0.

| Option | Verdict |
|---|---|
| The node stops itself after a long lapse | Rejected on paper. It cannot tell its own slow path from a slow disk, and an outage would stop everybody. |
| Stop advancing the heartbeat while the lease has lapsed | Rejected on paper. It reuses `heartbeat_stale`, but one timely renewal per second resets it. |
| Demote the node | No help: a demoted node keeps its locks. |
| The slot carries the node's total running time without a lease, and observers keep a score | Chosen. |

The observer keeps the score, and clears it whenever its own lease lapses. A score kept by the node itself would
still be high after a general outage, and the node whose score decayed first would evict the rest. Each increase is
limited to the time that the observer watched, for the same reason. Paused time is no lapse: a flapping node is
demoted instead. The limit is 1.5 suspicion timeouts, because two tolerated outages of 0.95 s cause 1.4 s of lapses.

Near a round trip of 250 ms for everybody, chance decides who lapses. So the observer needs renewals within half a
lease period, or a majority without lapses. A sweep from 150 to 600 ms for all nodes, with up to 78 ms of jitter,
evicts nobody (`LeaseLapseTest`, 20 seeds).

Real processes, three nodes, one behind a delaying proxy, one run each on a busy host. A healthy node requests a lock
1.7 s after the delay begins, behind the slow node's request:

| Round trip, ms | 240 | 270 | 295 | 305 | 350 | 420 | 480 | 495 | 520 | 700 | 1,100 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Wait of the healthy node, s | 0 | 0 | 0 | 0.6 | 0.6 | 1.0 | 1.3 | 1.4 | 0.3 | 0.4 | 0.6 |

**Rejoining.** A fixed delay would repeat the stall every few seconds. The joining node treats its periodic reads
as renewals, and needs that trial lease without a break for 2 s, doubling to 16 s. With an outage every 6 s it is
evicted at most 4 times and then stays out. Outages more than 16 s apart are too rare to raise the score.

I expected the waiting node to report this rule as its reason. At such round trips it cannot even complete the
disk's handshake, so it reports the disk instead. The rule matters for paths that fail intermittently.

## The lease wait overlaps detection

**Problem.** The survivors waited 309 ms after the fence, although a paused node's lease had ended 700 ms earlier.

A renewal's lease counts from its sending, which precedes any read that returns it. So one read after the fence
suffices: if it returns a renewal that was read before, the wait counts from that first read. This needs a heartbeat
write to run at most once, and the disk client never repeats one.

Time from the fault until every survivor has fenced the node and waited out its lease. Simulated time, 300 seeds,
median and worst, with no other change:

| Fault | From the fence, ms | From the last renewal, ms |
|---|---|---|
| Crash of 1 node of 8 | 317, 322 | 310, 318 |
| Crash of 1 node of 2 | 457, 496 | 309, 317 |
| Pause | 1,353, 1,396 | 1,044, 1,086 |
| 4-4 partition | 1,106, 1,206 | 1,102, 1,212 |
| One-way link | 1,224, 1,389 | 1,219, 1,387 |

A crash in a large cluster is detected at once, and a partitioned node renews until its fence, so neither gains.

With the read after the fence removed, 21 of the membership tests find a departure that expires under a valid lease.
The simulator's checker demanded a lease period after the fence. It now demands one after the last renewal that the
disk accepted, and also forbids the evicted node's own grants from that earlier time.
