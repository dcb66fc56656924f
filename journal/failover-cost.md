# Why the survivors stayed saturated

## Problem

After a crash in [`national`](national-workload.md), the longest conflict-free wait was 114 to 244 ms, the longest wait 1.1 to 6.2 s, and p99 did not return.
[The previous entry](failover-overload.md) found that an engine's iterations take either 25 µs or 1.2 ms, but not why the second state lasts.

## Method

A temporary patch wrote, for each engine and 10 ms, the time in operations, messages, timers and sends, and the time of each phase. The benchmark wrote its waits by kind
of name. `perf` sampled the engines, with inlined lines. All runs had 8 nodes on one VM with 32 vCPUs, and are single runs unless noted.

    interlock bench --workload national --round-trip-us 100 --seed 7919 --duration 5 --fault kill:3@1

## Where the time goes

Milliseconds after the kill, with 64 million locks: when half of the seven survivors had finished, and when the last had. With seven, 90% is the last.
*Before* is 6c0890a1 beside other load, and *after* has the three changes below and an otherwise idle VM. So only the differences between the rows compare.

| Phase | Before | After | Limit | What the survivors do |
|---|--:|--:|--:|---|
| The demotion is installed | 81, 86 | 40, 41 | 25 | They wait for the response threshold and one swap on the disk. Installing took 5 to 12 ms before, and under 2 after. |
| Flush markers | 89, 91 | 42, 42 | +0.1 | They wait for the last installation. |
| Requests resent, registration | 92, 95 | 43, 43 | +0.1 | Busy: about 500 requests each |
| Last conflict-free grant | 127 | 45 | +0.3 | Busy: demands, restores and 40 ms of backlog |
| The eviction is installed | 377, 379 | 283, 286 | 250 to 310 | They serve, and wait for the connections' reset and the lease. |
| Its locks are released | 412, 415 | 297, 298 | +1 | Busy: a second flush and registration, and a swap |
| The hottest train's queue has drained | not in 4 s | 800 | about 550 | They wait for each other's locks. |
| Every lock is restored | after the load | after the load | 2 s of each engine | Paced, at 5% of an engine |

The first limit is the threshold's minimum, and the next three are round trips of 100 µs. The hottest train gets 57 bookings in 300 ms. Each holds the inventory for 2.2 ms, while new ones use 42% of its time.

The kernel frees a killed process's 1.6 GB before it closes its sockets. So the reset comes too late to help, and a crash of this size is detected like a pause.

## Causes and changes

### 1. A round of operations had no bound in time

A node with a backlog ran up to 512 operations per iteration, and sends its answers at the iteration's end. So all members' requests waited 3 to 4 ms for it.
Transactions then held their locks ten times as long, and the hottest train's pages thrashed: waits of 2.5 s for an index page, while no wait for the inventory exceeded 0.1 s.

The state lasts because the same work costs twice as much in it. With equal load, `Restorer::restore_name` had 33 samples on a slow node and 17 on a fast one, and so on through
the profile. One node served 147,000 requests/s at 2.5 ms per iteration, and 531,000 right afterwards at 62 µs. The likely reason is that records leave the cache and the TLB
between a request and its answer. The VM has no hardware counters to confirm that.

A round now lasts about 100 µs, or a quarter of the time since the previous one. The backlog stays in the rings, where admission delays new transactions, which hold nothing.

A fixed round of 32 tested the idea, with 16 million locks, 1.7 million requests/s and changes 2 and 3. The runs alternated.

| Round | Slowest node's iterations, µs | Longest wait, s | Stall, s |
|---|--:|--:|--:|
| 512 | 1,963; 634 | 1.48; the second run was cut off | 18,466 |
| 32 | 36; 185 | 0.41; 0.68 | 2,181; 6,380 |

A fixed 32 would multiply the packets of cheap operations, and a flood from the peers would starve the node's own clients. So the bound is a time.
It has a cost: a node's own backlog reaches its completion queue sooner. The last of those runs began overloaded, and refused 398 transactions before its fault.

### 2. A new master's deferred requests never drained

Requests wait in a tree until the registration ends, and later ones must queue behind them. One slice of 1,024 left it per iteration. If more arrived in an iteration, it never emptied,
and each request paid for an encoding, a tree node and a decoding without prefetch. A promoted node stayed at 7 to 12 ms per iteration for 3.5 s, with about 30% of its samples there,
and conflict-free requests waited 2.3 s. Each request that joins the queue now routes two. Not timed by itself; `DeferredRequestTest` covers it.

### 3. Each view emptied the fast slots

A view revoked every delegation, moved the locks of all blocked transactions into the engine, and indexed every young lock by name. A crash has three views. Now only what can be lost is revoked and indexed:
an eighth in the first view, and nothing in the others. An installation fell from 5 to 12 ms to under 2 ms in the demotion, and to under 4 ms in the eviction.

With changes 2 and 3 alone, two crashes at full size had conflict-free waits of 51 and 105 ms, and longest waits of 0.87 and 0.90 s. One or two nodes stayed saturated for over 1 s.

## What failed

- **Huge pages.** Pools and indexes of over 16 MiB took their blocks from 2 MiB pages, in allocation order. An index needs no compaction for that, since its segments grow together.
  The engine's time per remote request was 4.5 and 4.8 µs, against 5.1 without, and on a busy host the difference was noise. But the preload took 45% to 70% longer on this VM,
  and a fault of a huge page can compact memory on the engine thread. Not committed.
- **I suspected the merge after a stall.** Iterations of 2.5 ms never enter it, and it ran a few times a second in the saturated state. It only follows the other causes.
- **I suspected slow vCPUs.** A slow engine stayed slow after it moved to the vCPU of a fast one, and the reverse.
- **An answer to a demand without waiting for the restored locks' answers** would save one round trip for a cold name, about 0.4 ms of a booking's 9. It is unsafe while the master defers
  the restore, and needs a new protocol version. Not built.

## 6c0890a1 against 9c16260f

The commits ran alternately on another VM with 32 vCPUs, with `--duration 8` and the fault at 2 s. Each cell lists three runs in order. 9c16260f also has other changes, such as the order of packets.
The VM's host was often contended: its vCPUs waited 156, 0.3 and 63 s in the old commit's three series, and 203, 9 and 23 s in the new one's. **So these runs show no gain for a crash.**

| Event | Figure (target) | 6c0890a1 | 9c16260f |
|---|---|--:|--:|
| None, 5 s | p99, ms | 39; 6.1; 6.7 | 281; 5.3; overloaded |
| | Aborted transactions | 0; 0; 0 | 1,255; 0; 42,220 |
| Crash | Longest conflict-free wait, ms (50) | 158; 47; 54 | 101; 67; 753 |
| | Longest wait, s (0.5) | 5.2; 0.38; 0.34 | 0.39; 1.65; 5.8 |
| | Aborted transactions | 1,086; 0; 0 | 0; 0; 14,333 |
| | p99 in the last second before the fault, ms | 604; 7; 9 | 8; 1,208; 4,295 |
| Pause | Longest conflict-free wait, ms (100) | 188; 135; 875 | 97; 37; 99 |
| | Longest wait, s (1.5) | 4.5; 1.9; 14.8 | 1.59; 1.27; 1.73 |
| | Aborted transactions | 0; 0; 77,298 | 0; 0; 0 |
| `ticketing` at 3 million/s | p99, ms | 22.5; 1.08; 1.00 | 2.04; 1.10; 0.89 |
| The same with a crash | Longest conflict-free wait, ms | 50; 52; 52 | 57; 38; 42 |
| | Stall, s | 162,405; 7,226; 1,500 | 17,065; 1,534; 1,407 |
| `rows` | Million requests/s | 2.2; 4.6; 5.0 | 3.4; 4.6; 5.2 |

The old commit's third pause and the new one's third crash were overloaded before their fault. That crash had three demotions. These events ran once, at 9c16260f:

| Event | Longest conflict-free wait, ms | Longest wait, s | Survivors' refusals | p99, ms |
|---|--:|--:|--:|---|
| Partition | 63 | 1.63 | 0 | 8 to 11 after 2 s |
| Leave, which took 36 s | 21 | 0.30 | 0 | 6 to 9, once 36, and 260 at its end |
| Join | 15 | | 0 | up to 42 in its first 9 s |
| Two crashes at once | 388 | 1.41 | 64,182 | over 1,900 until the load ended |

### One violation is unexplained

The new commit's second crash had one violation. The script printed only the count, and the history was not kept. No other run above had one.
In that run, conflicting requests waited for 1.6 s from about 1.3 s before the kill, and there was one demotion. These smaller runs with a crash checked every name:

| Runs | Setup | Violations |
|--:|---|---|
| 24 | 4 nodes | None |
| 34 | 4 nodes, and one client thread stopped for 1.3 to 2.1 s | None. A stopped page cache gives the same waits. |
| 15 | 8 nodes on 8 busy CPUs, at a low priority | One: a node "was evicted without a recorded fault". That run's longest wait was 1.85 s. |

The last also fits the count and the waits, if the node that was to be killed stalled and was evicted first. That is a guess. The simulator ran over 14,000 seeds with changes 2 and 3, without a failure.

## What still stands in the way

- **Detection.** The threshold is six times the peers' recent longest responses, up to 67 ms. It took 40 to 47 ms of the conflict-free waits of 45 to 55 ms on a quiet VM.
  A lower one demotes healthy nodes on these VMs, which stall for 30 to 60 ms.
- **p99 stays above 6 ms.** It is 5.3 to 7 ms without a fault, and 9 to 20 ms during the rebuild. A cold name of a lost shard takes two more round trips, and each demand goes to every member:
  a survivor sends about 140,000 messages a second for the rebuild, beside 350,000 others. Demands and departed owners' locks take about 15% of its engine.
- **The convoy after a pause.** The eviction takes 1.02 s, and the hottest train's queue then needs up to 1 s more. So the longest wait is 1.3 to 1.7 s.
- **A leave ends with a wait for the lease.** The benchmark's page cache still holds its locks when the node stops its clients. The node then waits for the lease that it has published, and
  answers no notice for up to 300 ms. That is the burst at the end of a leave.
- **Capacity.** Six nodes of one such host cannot carry the load, nor can eight while the host withholds CPU time. Short rounds turn a node's lack of capacity into its own backlog, which is refused
  after 2 s in a failover, and otherwise after 0.5 s above 10 ms. At bb5dd898, two crashes had no refusal and waits of 3.9 s. Whether short rounds caused the refusals without a fault was not separated from the host.
- **The send thread stops** for seconds after it has shared a core with its engine. In the runs with changes 2 and 3 alone, the nodes without one saturated first.
