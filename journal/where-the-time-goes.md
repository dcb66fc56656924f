# Where the time goes: `national` on 16 machines

## Question

On one host with 32 cores, the seven survivors of a failure are [saturated](failover-overload.md), and the target's 16 servers do not fit at all.
What do 16 servers with their own cores do at 1.5 million requests/s beside 64 million locks: steady, and through a crash, a pause and a rolling restart,
beside `none` and Valkey? Where is the limit when the rate rises, or the traffic gets worse?

The smallest cluster that answers this has 16 machines, and one for the disk service. Each has 8 cores, because the network's tunnels run on them too.

## Method

The machines are AMD EPYC VMs with 8 vCPUs and 32 GiB. Their traffic passes through tunnels, so **a round trip takes about 2 ms, twenty times the target's 100 µs.**
The latency targets cannot be met on this network. Processors differ by up to a factor of 2, and in every run a few machines lost 15 to 45% of their CPU time to their hosts (*steal*). None was replaced. On host I:

    interlock bench --workload national --seed 7919 --warmup 3 --duration D --config cluster.toml --id I --json

- `--regions 64` keeps the rate and the locks, and divides the hottest train's load by about 30. It separates that train's queue from everything else.
- Phases come from each node's log. The clocks agree within tens of ms. The times of a fault count from its schedule, which differs by up to 50 ms between hosts.
- Each host sampled `/proc/stat`, `/proc/diskstats` and its threads' CPU times twice a second, and sent an ICMP echo to another every 40 ms.
- A patch that was not committed summed the duration of the engine's iterations that had work. The rest of that thread's CPU time is spinning.
- Each host checked a sample of its own history, which does not show exclusion between hosts. No run had a violation.

## First series

Single runs of 6c0890a1, with `--regions 64` unless noted. An ICMP round trip under load took 1.9 ms in the median, and 15 ms at p99.

| Phase | Limit | Half of the machines | 90% | The last | Why the last was last |
|---|--:|--:|--:|--:|---|
| Load of 64 million locks, s | 2.0 | 10.7 | 16.2 | 17.8 | Steal: 1.6 of its 8 cores |
| Steady: a host's median lock time, ms | 11 | 35 | 56 | 57 | Steal: 1.9 cores |
| Steady: a host's p99 lock time, ms | 43 | 135 | 228 | 300 | The same machine |
| The same with one region, ms | 43 | 2,089 | 2,198 | 2,231 | All wait for the hottest train. |
| Pause, one region: demotion, ms | 135 | 198 | 216 | 224 | Steal: 2.5 cores |
| Pause, one region: longest conflict-free wait, ms | 145 | 294 | 309 | 311 | All wait for the demotion, and then for the slowest member's report. |
| Crash: eviction, ms | 3 | 147 | 157 | 169 | All wait 120 ms for the reset of the connection. |
| Crash: longest conflict-free wait, ms | 10 | 222 | 230 | 231 | As in the pause |
| Crash: end of the rebuild, s | 1.8 | 31.4 | 31.6 | 31.8 | All wait for the background restoration, which is paced. |
| Leave of one node, s | 22 | | | 131, 145 | [One round at a time](handover.md#rounds-on-a-slow-network) |

A request took under 0.05 ms in the median, since half are granted locally, and 22.5 ms at p99. With one region, p99 was 31.7 ms.

### How the limits were counted

- **Load:** a node keeps 4,096 of its 4 million requests in flight, at 2 ms for each round trip.
- **Steady:** an enquiry needs about 6 dependent round trips, and a booking 23. Bookings are 3.6% of the transactions, so they decide p99. Queueing is not counted.
- **Crash:** half a round trip for the reset, and one for the new record on the disk. A first grant needs about four more: the flush, the registration, the request and the holders' answers.
- **Pause:** the demotion threshold that the nodes derived on this network, and then the same 10 ms.
- **Rebuild and leave:** the load phase spent 2.5 µs of engine time per lock. A survivor restores 270,000 locks in the 35% of its engine's time that is free. A leaver moves 4 million resources in its free 45%.

### What the machines did

Cores of 8, on the median machine.

| | Load | Steady | Rebuild after the crash |
|---|--:|--:|--:|
| Engine, working: protocol, TLS and socket calls | 0.92 | 0.65 | 0.71 |
| Engine, spinning | 0.01 | 0.29 | 0.25 |
| Send thread | 0 | 0 | 0 |
| The benchmark's load and page cache threads, mostly spinning under load | 0.71 | 1.78 | 1.82 |
| Tunnel process | 0.46 | 0.51 | 0.50 |
| Soft interrupts | 0.22 | 0.24 | 0.23 |
| Waiting for the disk | 0 | 0 | 0 |
| Steal; on the worst machine | 0.28; 2.2 | 0.31; 1.9 | 0.21; 2.6 |
| Idle | 4.5 | 3.7 | 3.8 |

### Findings

1. **The hottest train is the first limit.** A booking holds its pages through the round trips that follow, and each handover of the inventory adds a network hop to its 2 ms. At this round trip its queue grows until
   another train becomes hot, so p99 is 2 to 3 s with no fault, while no machine is busy.
2. **Without it, transactions wait for the network.** A remote request takes about 5.5 ms, and an ICMP echo 1.9. A node sends 8,000 packets a second to 15 peers, so each direction waits about 1 ms for its slot.
   But other values of `max_packet_rate` were worse, probably because the tunnels then queue: the median lock time was 55 ms at 4,000, 38 at 8,000, 56 at 20,000 and 55 at 60,000. `none` had 124 ms, and a p99 of 700.
3. **At twice the rate, the engine thread is the limit.** It was 77 to 99% busy, and the cluster carried 2.76 million requests/s. The three machines with the most steal queued their transactions for up to 13 s.
4. **A leave was bound by round trips.** Its rounds [now grow](handover.md#rounds-on-a-slow-network).
5. **A machine with steal is demoted and promoted repeatedly,** three times in 40 s. One such demotion in a steady run came with 5,899 `queue_overload` refusals. Another, during the rebuild, raised p99 from 0.2 to 1.7 s for 4 s.
6. **The benchmark was slow on this network.** Its load phase took 100 s with 256 requests in flight, which is fixed. After one run, the hosts took three minutes to exchange their results. I blamed a demoted host's
   round trips for each published block, and batched those (14e42a6f). **That guess was wrong:** the delay recurred. A host with steal reads about 30,000 blocks with one call to its engine each, at 6 ms per call. That is not fixed, and affects no figure.

## Second series

f5599922, which has [short rounds](failover-cost.md), [writers' packets first](national-steady-latency.md) and the larger handover rounds. **The hosts were much more contended, so this series does not compare with the first.**
One set of machines was abandoned, because two had 40% of steal. On the next, one run without a fault had a median of 52 ms and a p99 of 240. One crash had 98,000 refusals and waits of 20 s, on a machine with 55% of steal, and a pause was cut off.
Ten machines were then added, and the 16 with the least steal in a probe of 6 s were kept. In each later run, the median machine still lost 0.3 to 1.8 cores, and the worst 2.2 to 4.1.

Seconds after the fault, for half of the survivors, 90%, and the last. The load ended 16 s after the fault, or 36 s in the first crash. All runs but the first pause had further demotions.

| Run, with `--regions 64` | p99 before | Demotion or eviction | Longest conflict-free wait | End of the rebuild | Survivors' refusals |
|---|--:|---|---|---|--:|
| Limit for a crash; a pause | 0.04 | 0.003; 0.135 | 0.01; 0.145 | 1.8 | 0 |
| Crash | 0.45 | 0.15, 0.17, 0.19 | 0.35, 0.37, 0.37 | 74.5, 74.7, 75.0 | 0 |
| Crash | 0.18 | 0.13, 0.15, 0.15 | 0.35, 0.38, 0.38 | 25.8, 25.9, 26.0 | 0 |
| Crash | 1.14 | 0.10, 0.14, 0.14 | 2.29, 2.36, 2.36 | after the run | 2,006 |
| Pause | 0.37 | 0.16, 0.17, 0.19 | 0.35, 0.41, 0.43 | 19.8, 19.9, 20.0 | 0 |
| Pause | 1.41 | 0.15, 0.17, 0.17 | 1.28, 1.32, 1.34 | 36.7, 36.8, 36.9 | 38,664 |
| Pause | 0.32 | 0.14, 0.17, 0.21 | 0.36, 0.40, 0.47 | 28.7, 28.8, 28.9 | 0 |

The phases have almost no tail, because every member waits for the slowest one's report. The shares of CPU time were as in the first series, with engines 63 to 84% busy.

![The first crash and the first pause](../docs/images/failover.png)

    python3 -m tools.measurement.plot timeline journal/where-the-time-goes.tsv docs/images/failover.png

| Without a fault | Million requests/s | Lock time: median, p99, ms | Request: median, p99, ms | ICMP median, ms | Aborts |
|---|--:|---|---|--:|--:|
| Interlock | 1.47 | 55, 4,060 | 0.5, 129 | 2.6 | 0 |
| The same at half the rate | 0.75 | 71, 1,082 | 0.0, 62 | 5.0 | 0 |
| `--regions 64` | 1.49 | 66, 721 | 0.2, 56 | 4.3 | 7,309 |
| The same at three times the rate | 2.62 | 1,325, none | 5.3, 143 | 5.2 | 467,016 |
| Valkey | 1.49 | 173, 982 | 11.5, 81 | 10.9 | 0 |
| `none` | 1.50 | 112, 755 | 7.5, 80 | 7.7 | 0 |

Valkey and `none` send ten times the packets, which queue in the tunnels. No request conflicts in them. All of Interlock's aborts were `queue_overload` refusals. At three times the rate, the median engine was 97% busy.

### Two failures

- **One iteration of an engine took 23 s.** In the third crash, a survivor with 49% of steal was demoted 1.8 s after the kill. Its longest iterations then took 0.1, 0.56, 23 and 18 s, the last two at 100% of user time with
  almost no steal. It was evicted. Its page cache's thread kept running. No profile exists, and the cause is unknown. The first series had no iteration over 0.1 s under load.
  Reading found a loop that fits. A demoted node's grants wait for their name's value, and each waiter visited all of the node's locks on that name, in every iteration. ea90e43c tests each name once. That is not timed.
- **The rolling restart did not finish within 1,000 s,** so it has no report. One node began to leave every 32 s, on the guess that a leave now takes about 35 s. The first ended after about 270 s, so most of the nodes were leaving at once, and
  the longest took about 9 minutes. All 16 rejoined without an eviction, through over 100 epochs and 28 demotions. Each epoch cancels a round, and resources move to nodes that leave next. So **the gain of the larger rounds is shown only in the simulator.**

## What stands in the way

- **The round trip and the hottest train,** on this network: p99 is 2 to 4 s with that train, and 0.17 s without it on the better machines, against a limit of 0.043.
- **One engine thread per node,** from about 2.7 million requests/s, while over 3 of 8 cores are idle.
- **A slow machine.** It keeps its share of the sessions, and every failover waits for its report.
- **Detection and pacing.** A crash is noticed after 120 ms instead of 1, and the rebuild takes over ten times its limit.

Not run: a network with a round trip of 100 µs, a rolling restart that waits for each node, and repeats of the runs without a fault.
