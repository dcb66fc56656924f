# Pacing a rebuild by load

## Problem

On [16 machines](where-the-time-goes.md) with a round trip of 2 ms, a rebuild ended after 26 to 75 s, against a limit of 1.8 s. Until every member has reported, each request for a cold name of a lost shard pays for a demand,
and a second failure freezes more. A busy member sent 33 locks, waited for their answers, and paused for twice that time. So 270,000 locks took 25,000 round trips. The later scans had 256 slots per slice, at least 125 µs apart.

## The limit

Without load, a profile of 8 nodes gave these costs on an engine.

| Work | Cost | For 4 million locks per node, of 16 nodes |
|---|--:|--:|
| Restoring a lock: its sender, its master and the answer | 0.8 µs | 0.22 s |
| The scan for records that a new witness needs | 27 ns per lock | 0.11 s |
| The scan for departed owners' locks | 40 ns per lock | 0.16 s |
| Lifting a restriction | 55 ns | 0.02 s |

Encoding and decoding are about 5% of a restore. A third is the master's prefetches, and an eighth the growth of its index. **So a compact message for whole shards would gain little, and was not built.**
The scan is already sequential, and the insertions are already prefetched.

## Design

- A busy member sends 256 locks per batch, with up to 16 batches unanswered.
- Batches are 32 iterations of the event loop apart, from 0.6 to 8 ms. Iterations lengthen as a node nears its capacity, so the restoration takes about a fifth of a healthy engine, and under 5% of a saturated one.
- Each busy member announces its own interval every 5 ms, and all follow the highest. An interval at most doubles from one sample to the next, so one stall hardly counts.
  Before protocol version 9 there is no announcement, and the interval is at least 4 ms.
- The local scans have 1,024 slots per slice, and pause for twice their iteration.
- A member that is not busy still sends one batch of 1,024 at a time. Grants now count toward being busy, so a master without clients announces too.

## How a sender learns of a slow master

Single runs of [`national` with a crash](crash-latency.md), with 16 million locks, on a shared VM. In some runs one survivor stays saturated for its own reasons.

| Option | Restores per survivor and second while one was saturated | Verdict |
|---|--:|---|
| The interval grows with the smoothed answer time over its lowest value | 128,000 | They took a fifth of that node's time. It recovered after 800 ms, and p99 was 189 ms. |
| The square of that ratio, with minimum filters | 150,000 | That node was slow from the start, so its delay became the base. p99 was 201 ms. |
| **Announcements** | 45,000 | Chosen. It needs no base, and the jitter of a slow network does not count. This figure is from two crashes. |

## Results

Seconds from the kill. No run had a violation.

| Setup | | Before | After |
|---|---|--:|--:|
| 8 nodes, 64 million locks, 100 µs | Locks restored per survivor and second | 24,000; 30,000; 30,000 | 162,000; 258,000; 170,000 |
| | p99 by 100 ms, from 1 s after the kill, ms | 11–20; 8–9; 7–9 | 9–12; 8–10; 10–14 |
| 4 nodes, 250,000 lost locks each, 2 ms, 35,000 requests/s each | Every lock is restored; the end | 6.5; 6.6, after the load had ended at 6 | 1.0; 1.5 |
| 16 nodes on 32 vCPUs, 64 million locks, 2 ms, 31,000 requests/s each | Every lock is restored | 2.7, 2.7, 2.8 | 3.2, 3.9, 3.4 |
| | The end, on the last node | 5.0, 3.9, 4.9 | 4.5, 5.1, 4.8 |

The first and third setups ran alternately on a quiet VM, as in [the other entry](crash-latency.md#method). The second is one pair of runs with the first option above, on 8 shared vCPUs. The last two have `--regions 64`.

**The third setup shows a cost, and no gain.** Its engines accept about 14,000 requests/s, so the earlier code did not pace at all, while grants now make them busy. One host cannot carry 16 nodes at the target's rate,
so the target of 5 s needs the machines.

## What stands in the way

- **An iteration's length includes the sleep before the next.** A node that is only just busy therefore announces a long interval, which probably explains the third setup. The number of requests per iteration
  would tell sleep from saturation. Not built.
- **At full size on 8 nodes,** the rate above implies 4 to 7 s for the restoration. A higher share would delay the backlog of the crash, which sets p99.
- **A demand still goes to every member,** and its answer waits for the restored locks' answers. A filter of each member's lost names would avoid most demands, but needs a scan before its first use.
