# Engine shards

## Problem

A node has one engine, and one thread runs it, the sockets and the application. That thread bounds `rows`,
and the p99 at 3x rate was 4.5 times the p99 at peak. Would K engines per node, on K cores, close those gaps?

## Prototype

Commit 84fe50d adds `interlock bench --shards K`, and 46106f4 removes it. Each node is K workers. Each has
its own spinning thread, sessions, engine and TLS connections, and the shards with one index form one cluster.
A name hashes to a shard, so a transaction spans shards. A step on another shard's name, its events and its
commit go through single-producer rings in shared memory, and no engine's mutex is contended. The workers are
processes, which differ from threads only in their fixed memory. The history checker found no violation.

The prototype omits everything that would make shards hard, so its figures favor them:

- A shared membership. Each shard has its own disk, leases and views, where a node needs one fence and one rebuild.
- Deadlock detection across shards. Each deadlock of `ticketing` is on one resource, so none was missed.
- Faults, one API over all shards, names over 32 bytes, and sleeping when idle.

Against them, a step on a foreign name waits for the owning thread's iteration, also for a delegated lock.
Delegating to each shard would avoid that, and was not built.

## Numbers

8 nodes on a 32-vCPU virtual machine, at 84fe50d, before read-ahead and the send thread. Nothing else ran, but the host
was noisy and the windows were short, so a p99 varies by a factor of 2 or more. K = 1 is the product without `--shards`.

`ticketing`, four interleaved runs of 1 s. Times are in µs.

| Load | K | Lock time p50, median | p99, median | p99, each run | Busy cores per node | Bytes per lock |
|---|---|---|---|---|---|---|
| Peak | 1 | 132 | 1,057 | 475, 909, 1,204, 1,278 | 1 | 304 |
| | 2 | 143 | 1,059 | 905, 1,786, 606, 1,212 | 2 | 387 |
| | 3 | 138 | 861 | 549, 2,736, 631, 1,090 | 3 | 468 |
| 3x rate, 2x resources | 1 | 768 | 2,712 | 2,146, 2,802, 2,769, 2,654 | 1 | 263 |
| | 2 | 328 | 2,060 | 2,408, 4,260, 1,376, 1,712 | 2 | 305 |
| | 3 | 210 | 2,401 | 1,769, 3,015, 1,786, 3,277 | 3 | 344 |

`rows`, three interleaved runs of 0.8 s: the median, and the worst in parentheses. The best row of each K with a
median p99 under 1 ms is bold.

| K | Sessions | Million requests/s | p99, µs | CPU per request, µs |
|---|---|---|---|---|
| 1 | 1,024 | 1.51 (1.46) | 840 (901) | 5.4 |
| **1** | **1,536** | **1.95** (1.85) | 967 (1,122) | 4.2 |
| 1, through the prototype | 1,536 | 1.94 (1.60) | 1,163 (1,286) | 4.2 |
| 2 | 1,024 | 1.72 (1.60) | 774 (1,040) | 9.4 |
| **2** | **1,536** | **2.15** (2.02) | 848 (1,114) | 7.6 |
| 3 | 1,536 | 2.44 (2.17) | 782 (1,155) | 9.9 |
| **3** | **2,048** | **2.85** (2.71) | 946 (1,221) | 8.5 |
| 4 | 2,048 | 2.65 (2.46) | 1,114 (1,368) | 12.0 |

K = 4 occupies every vCPU, and ran only on `rows`. K = 2 was not run at 2,048 sessions in these rounds; one earlier run
gave 2.28 million at a p99 of 1,278.

## Decision

One engine per node. Shards gain nothing at peak. At 3x rate they cut the median by 2.3 and 3.7 times, while their p99
is within the noise. On `rows` twice the cores give 1.1 times the rate, and three times the cores 1.5 times.
The likely reason is that K times the connections carry the same messages, so each packet holds fewer of them, and
packets are half of the thread's work. That does not pay for K busy cores, K membership protocols to merge, and
deadlock detection and rebuilds across engines.
