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
