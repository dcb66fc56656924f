# Measurements of commit abe284a

This was the performance page of that commit. It holds the series of measurements, the misses and the cases that were
not repeated afterwards. [docs/performance.md](../docs/performance.md) has the current figures.

## Hardware and method

Commit ecb3a76, in two series on virtual machines that ran nothing else: 32 AMD EPYC vCPUs, 125 GiB, Linux 6.18, Debian 12, GCC 12.
Nodes are processes that talk TCP and TLS over loopback, with default settings. The peer is Valkey 9.1.0.

A figure is the **median of three interleaved runs, with the worst in parentheses**; † marks a single run. Each table names its cases in
`scripts/benchmark`, which prints their options when run with no argument. Equal settings drift by about 25% between tables, and by
[much more on a disturbed host](#on-a-disturbed-host). No `interlock bench` run had a violation. [Benchmarks](../docs/benchmarks.md) defines the
workloads, the backends and the figures. *Peak* is `ticketing` on 8 nodes at 300,000 requests/s, with 40,000 sessions and 2 million live resources.

    scripts/build
    git worktree add ../baseline 792982b    # the tag `baseline`
    cmake -S ../baseline -B ../baseline/build -G Ninja -DINTERLOCK_BUILD_TESTS=OFF && ninja -C ../baseline/build
    scripts/benchmark 'targets/*' --baseline-binary ../baseline/build/bin/interlock

The `valkey` and `socket` cases need `valkey-server` and `redis-benchmark` on `PATH`. `interfaces/calls` and `resolver/*` need
programs that only a build with `-DCMAKE_BUILD_TYPE=Release -DINTERLOCK_BUILD_TESTS=ON` has.

`none` does the same round trips with no lock work and no TLS. The tag `baseline` is the classic design: the
first requester masters, every grant comes from the master, and an engine thread runs the loop.

## Targets

Cases `targets/*`, `rows/*`, `faults/*` and `nodes/8/idle`. A dash was not measured or does not apply.

| Figure | Target | Interlock | `valkey` | `none` | `baseline` | Result |
|---|---|---|---|---|---|---|
| p99 lock time at peak, µs | 0.5x `valkey` | **440** (463) | 1,442 (1,450) | 799 (811) | 5,308 (5,341) | met: 0.31x |
| The same with one node down | 2x peak | 412 (440) | – | – | 5,276† | met: 0.9x |
| The same at 3x rate, 2x resources | 2x peak | 655 (664) | 3,801 (3,916) | 1,409 (1,491) | 11,076† | met: 1.5x |
| `rows` at p99 ≤ 1 ms, million requests/s | 2x `valkey`; aim 4x | 2.71 (2.67) | 1.00 (0.96) | 12.4 (11.4) | under 0.45 | met: 2.7x; **aim missed** |
| Messages per request, `ticketing` | 1.6 | 1.14 (1.14) | 4.00 | 2.63 | 2.62 | met |
| Messages per request, `affinity` | 1.0 | 0.67 (0.67) | 4.00† | – | 1.81† | met |
| Bytes per held lock | 350; aim 256 | 294 (294) | 200 (200) | – | 350 (353) | met; **aim missed** |
| `hot-row` median handoff, µs | 1.5x idle round trip | 21 (23) | – | – | 142 (152) | met: 0.75x |
| Median idle round trip, µs | | 29 (34) | 79 (94) | – | 164 (171) | |
| `hot-table` longest DDL grant delay, ms | 10 | 0.04 (0.05) | – | – | 0.39 (0.48) | met |
| `hot-table` victims per group of 8 | 7 | always 7 | – | – | always 7 | met |
| `hot-table` p99 of `ticketing`, µs | 2x peak | 477 (594) | – | – | 5,865 (5,898) | met: 1.1x |
| Deadlock resolution p99, ms | 100 | 12.3 (12.6) | – | – | 21.6 (22.2) | met |
| Longest deadlock resolution, ms | 2,000 | 13.1 (13.9) | – | – | 24.7 (25.4) | met |
| Longest conversion deadlock, ms | 10 | 2.3 (2.3) | – | – | 5.1 (6.7) | met |
| Recovery from a crash, ms | 500 | 373 (378) | – | – | 880 (1,206) | met |
| Recovery from a pause, ms | 1,600 | 1,416 (1,448) | – | – | 1,866 (2,010) | met |
| Recovery from a partition, ms | 1,600 | 1,418 (1,422) | – | – | 1,940 (2,009) | met |
| p99 of unaffected requests in the worst of those, ms | 10 | 2.6 (3.9) | – | – | 13.9 (14.6) | met |
| CPU of an idle node, % of a core | 2 | 0.8 (0.9) | – | – | – | met |

- **3x rate.** This takes **two busy cores per node**, against one at peak: a saturated node starts a [send thread](send-thread.md)
  if a core is free. That is 17.9 µs of CPU per request, the same as `valkey` and twice that of `none`.
- **`rows`.** Nothing here can be granted locally: a granted request costs 3.5 messages, refusals included. The bound is the CPU of those two threads:
  5.9 µs per granted request, against 0.65 µs for `none`, which refuses nothing. [Several engines per node](engine-shards.md) did not reach the aim either.
- **Memory.** The figure includes each process's fixed memory, so it falls with size: 250 (251) B at 4 million locks.
- **One node down.** A node is killed at the start of a 15 s window, and the figure covers every transaction after the recovery. That
  includes the time in which the survivors take over its 250,000 NL locks.
- **`affinity`.** The window is 10 s, with one rotation of the working sets. Mastership needs several requests per row to move, so a shorter window
  costs more messages. Lock time p50 is 31 (31) µs against 313† for `valkey`. **The p99 is higher, at 786 (795) against 672†**: only Interlock has conflicts to wait for.

### Distance from the limit

Cases `targets/peak/*`; times in µs.

| Backend | Lock time p50 | p99.9 | Request p99 | CPU per request |
|---|---|---|---|---|
| Interlock | 101 (102) | 1,556 (1,597) | 122 (125) | 27.6 (27.7) |
| `none` | 259 (261) | 1,081 (1,090) | 148 (150) | 27.0 (27.0) |
| `valkey` | 549 (557) | 1,909 (2,245) | 266 (270) | 49.6 (49.9) |
| `baseline` | 2,073 (2,097) | 6,783 (6,947) | 938 (963) | 37.7 (37.8) |

Interlock is faster than `none` up to p99 because delegations and upgrade rights remove round trips. At p99.9 it is slower;
only Interlock waits for other holders. The CPU figure is one spinning core per node, and not the work done.

Cases `mechanisms/ticketing/{default,no-delegation}` give the gain of delegation by itself: p99 lock time falls from 623 (627) to 432 (532) µs, messages per
request from 2.21 to 1.15, and CPU per request from 49 (54) to 28 (28) µs.

### `rows` by pipeline depth

Cases `rows/SESSIONS/*`: million granted requests/s, and p99 in µs. The targets table takes the best row whose median p99 is under 1 ms.
One of Interlock's runs in that row exceeded it; with every run under 1 ms, the ratio is 2.4x.

| Backend | Sessions | Rate | p99 |
|---|---|---|---|
| Interlock | 768 | 1.97 (1.95) | 614 (664) |
| | 1,024 | 2.36 (2.34) | 684 (688) |
| | **1,536** | 2.71 (2.67) | 836 (1,237) |
| | 2,048 | 2.55 (2.53) | 1,352 (1,556) |
| `valkey` | 256 | 0.86 (0.86) | 565 (573) |
| | **384** | 1.00 (0.96) | 786 (918) |
| | 512 | 1.09 (1.04) | 1,049 (1,155) |
| `baseline` | 256 | 0.45 (0.42) | 1,020 (1,122) |
| `none` | 4,096 | 12.4 (11.4) | 606 (659) |

## Faults at peak

Cases `faults/*`; the last column is from `faults/deadlocks-*`. No transaction on a running node got a retryable or other error, apart from deadlocks.

| Fault | Resources rebuilt | Unaffected p99, ms | Longest request, ms | Evictions | Longest deadlock, ms |
|---|---|---|---|---|---|
| Kill | 208,853 | 1.4 (2.4) | 329 (329) | 1 | 18† |
| Pause | 208,987 | 2.6 (3.9) | 1,395 (1,396) | 1 | 959† |
| Isolate | 208,983 | 2.4 (2.4) | 1,360 (1,376) | 1 | 903† |
| Rolling restart of all 8, one every 1.5 s | 1.9 million | 4.8 (4.8) | 221 (271) | 0 | – |

Recovery is mostly waiting by design: a lease of 300 ms, after a suspicion timeout of 1 s for a silent node. The slowest step of the
rolling restart took 264 (313) ms. In the 2.5 s around a pause or a partition, over 1% of the transactions aborted.

`faults/overlapping` injects 18 faults and repairs in 9 s, under `deadlocks` at 60,000 requests/s. The longest deadlock lasted 729† ms,
the longest request 2,430† ms, and the longest recovery, which spans overlapping faults, 5.0† s.

## Hot tables and deadlocks

Cases `targets/hot-*`. The last three columns are in µs.

| `hot-table` holders | Requests/s | DDL grant delay, ms | Conversion deadlock, ms | Victims per group; others | Request p50 | `ticketing` lock time p50 | p99 |
|---|---|---|---|---|---|---|---|
| 5,000 | 309,000 | 0.04 (0.05) | 2.3 (2.3) | 7; 0 | 2.3 (2.9) | 103 (123) | 477 (594) |
| 50,000 | 395,000 | 0.08 (0.08) | 2.3 (2.6) | 7; 0 | 4.0 (4.6) | 135 (142) | 1,057 (1,065) |
| No hot table | 399,000 | – | – | – | 2.7 (3.5) | 124 (145) | 647 (721) |

A holder's own median lock time is flat, at 4 and 5 µs. **With 50,000 holders the p99 of `ticketing` is 2.4 times its figure at peak,** and 1.6 times
that at the same rate: while DDL waits, the table's master queues and answers 125,000 requests a second.

`hot-row` passes one lock among 64 sessions 34,500 (31,300) times a second, against 8,400 (7,900) for `valkey` and 6,700 (6,400) for `baseline`.

Cases `targets/{deadlocks,long-cycle,many-cycles,long-queue,large-transaction}/*`, each beside the peak load. Every cycle had exactly one victim, and no
chain had any. The last two columns are the p99 lock time of the `ticketing` transactions, in µs.

| Deadlock | Cycles per run | Longest resolution, ms | In the 100 ms after the closing | In the whole run |
|---|---|---|---|---|
| 200 cycles a second, of 2 to 16 transactions | 800 | see [Targets](#targets) | – | 807 (922) |
| A cycle of 1,000 transactions | 3 | 13 (14) | 1,163 (1,171) | 733 (893) |
| 5,000 cycles at once | 15,000 | 276 (278) | 11,862 (12,190) | 930 (1,016) |
| A cycle behind 20,000 waiters | 3 | 55 (56) | 4,227 (4,391) | 647 (659) |
| A cycle through a transaction with 500,000 locks | 1 | 7.9 (8.0) | 463 (475) | 758 (946) |

**A large deadlock delays other requests**, by up to 27 times at p99 for those 100 ms. Detection runs in slices on the thread that serves
them, and many chained waits at once make the admission gate hold new transactions for up to 20 ms.

## Load

![Lock time against offered load](latency-by-load.png)

Cases `load/*` at five rates, with windows of 2 s; the plot shows medians. Interlock carries 2 million requests/s at a p99 of 1.9 (2.0) ms. At 3 million
it starts to refuse transactions, and carries 2.98 (2.93) million. `valkey` saturates between 1.5 and 2 million.
To draw the plot, with matplotlib installed:

    scripts/benchmark 'load/*' > load.tsv && python3 tools/measurement/plot_latency.py load.tsv load.png

Cases `sustained/peak/interlock` and `limits/stretch`. Memory is the nodes' total, less the load generator's. Nobody was evicted.

| Run | Requests/s | Lock time p50, ms | p99 | Retryable | Memory, MiB | Bytes per lock | Longest deadlock, ms |
|---|---|---|---|---|---|---|---|
| Peak for 60 s† | 299,814 | 0.10 | 0.46 | 0 | 554 at first, 562 at 30 and 60 s | 295 | – |
| 10x: 400,000 sessions, 20 million resources, 3 s | 2.91 (2.74) million | 1.0 (1.7) | aborts decide it | 45,000 (132,000) | at most 4,034 | 211 (211) | 11 (15) |

**The 10x stretch is missed by 3% (9%).** It lies at saturation, where the [admission gate](overload.md) refuses some new transactions.
Without the gate the cluster carried that load, but did not recover from one just above it.

### Overload

Case `overload/phases`: 7 million requests/s offered, which is over twice the saturation rate. The start delay runs from a transaction's intended start to its actual one.

| Phase | Million requests/s | Retryable | Committed lock time p99, ms | Start delay p99, ms | Memory, MiB |
|---|---|---|---|---|---|
| Peak, 1.5 s | 0.30 | 0 (0) | 0.47 (0.69) | 0.07 (0.09) | 558 (558) |
| Overload, first second | 3.15 (2.56) | 627,000 (728,000) | 386 (424) | 298 (302) | 596 (600) |
| Overload, next 3 s | 3.21 (2.75) | 1.89 (2.12) million | 44 (45) | 0.74 (0.83) | 609 (612) |
| Peak, first 0.1 s | 0.65 (0.61) | 248 (333) | 10.6 (12.3) | 0.38 (0.47) | 608 (609) |
| Peak, next 1.4 s | 0.30 | 0 (0) | 0.52 (0.68) | 0.08 (0.09) | 609 (609) |

The excess gets the retryable error, and latency is back 0.1 s after the load falls. Nobody was evicted, and the longest deadlock lasted 17 (33) ms.

Cases `overload/{sessions,deadlocks}` run the same phases, with no eviction. The first two figures are those of the 3 s of sustained overload.

| Variant | Million requests/s | Committed lock time p99, ms | The same in the last phase | Memory, MiB | Longest deadlock, ms |
|---|---|---|---|---|---|
| 400,000 sessions | 3.93 (3.37) | 31 (40) | 0.35 (0.45) | 675 (676) | 16 (24) |
| `deadlocks` | 3.64 (3.52) | 37 (43) | 0.65 (0.67) | 612 (614) | 17 (23) |

In `deadlocks`, 688 (698) of the 1,400 planned cycles had no victim, and none had several. No transaction was left waiting; a cycle does not close if
a member is refused, but the report does not count those.

## Cluster size

Cases `nodes/*`: the peak load in total, on the same 32 vCPUs. The figures for 8 nodes are above.

| Nodes | Messages per request | Lock time p99, µs | Idle CPU per node, % | Recovery from a crash, ms | Resources rebuilt | Unaffected p99, ms |
|---|---|---|---|---|---|---|
| 16 | 1.30 | 428 (451) | 0.8 (0.9) | 347 (347) | 103,837 | 1.1 (1.2) |
| 32 | 1.41 | 1,024 (1,081) | 1.0 (1.0) | 342 (344) | 53,493 | 2.0 (2.1) |
| 64 | 1.55 | 3,555 (3,752) | 1.4 (1.4) | 356 (369) | 25,067 | **10.4** (25.7) |

**On 64 nodes unaffected requests miss their 10 ms.** Two nodes share each vCPU there.

## Other workloads

Cases `traces/*`, from `tools/workloads/generate_trace.py`, at about 295,000 requests/s. A trace takes its locks one at a time.

| Trace | Backend | Lock time p50, µs | p99 | Messages per request | CPU per request, µs |
|---|---|---|---|---|---|
| `order-entry`: like TPC-C, with 10 to 60 locks and names of 60 to 200 bytes | Interlock | 778 (856) | 3,768 (3,949) | 2.00 | 47 |
| | `valkey` | 2,163 (2,245) | 6,062 (6,521) | 4.00 | 48 |
| `page-cache`: uniform PR locks held 0.2 to 2 s, scans of 20 to 200 pages, 1% writers | Interlock | 69 (73) | 3,097 (3,391) | 3.92 | 43 |
| | `valkey` | 87 (96) | 14,484 (16,187) | 3.99 | 46 |

Both were written after the tuning for `ticketing`. [Read-ahead](read-ahead.md) was then built for the scans of `page-cache`, and pays in messages for its p99 of 0.21x.
**On `order-entry` the p99 is only 0.62x**, since each cold name costs a round trip. An application that knows its names can request them in one call.

## Interfaces

Case `interfaces/calls`: thousands of lock and release pairs per second, over all threads. Each thread has one request in flight, so one thread's
mean latency is the inverse: about 1 µs for a local master and 24 µs for a remote one.

| Call | Master | Threads | C++ | C |
|---|---|---|---|---|
| Blocking | local | 1 | 1,043 (444) | 955 (929) |
| | | 4 | 385 (370) | – |
| | remote | 1 | 42 (39) | 41 (40) |
| | | 8 | 89 (88) | – |
| | | 64 | 85 (80) | 85 (84) |
| Completion queue | local | 1 | 1,029 (811) | 937 (906) |
| | remote | 1 | 43 (42) | 43 (42) |
| | | 4 | 75 (74) | – |
| Queue, through its file descriptor | remote | 1 | 15 (14) | – |

**Threads do not scale**, since a node has one engine: four threads on local locks are slower than one. High rates need many requests in flight on one queue, as in `rows`.

Cases `socket/*`: `redis-benchmark` on one node's socket, with `LOCK` on 2 million names, against `SET NX PX` on one Valkey instance.

| Connections | Pipeline depth | Server and command | Thousand commands/s | p50, ms | p99 |
|---|---|---|---|---|---|
| 50 | 64 | Valkey | 551 (530) | 4.6 (4.6) | 19.4 (19.5) |
| | | 1 node, `NOWAIT` | 647 (586) | 4.9 (5.1) | 8.3 (9.3) |
| | | 1 node, may wait | 670 (612) | 4.9 (5.0) | 7.8 (9.3) |
| | | 8 nodes, `NOWAIT` | 635 (596) | 4.3 (4.6) | 7.6 (8.5) |
| | | 8 nodes, may wait | 650 (632) | 4.2 (4.3) | 7.6 (8.4) |
| 1 | 64 | Valkey | 277 (260) | 0.19 (0.21) | 0.46 (0.54) |
| | | 8 nodes, may wait | 262 (231) | 0.22 (0.24) | 0.37 (0.45) |
| 50 | 1 | Valkey | 102 (96) | 0.26 (0.27) | 0.56 (0.57) |
| | | 8 nodes, may wait | 83 (76) | 0.34 (0.34) | 0.55 (0.92) |

With 50 pipelined connections the socket has 1.2 times Valkey's rate, and its one thread is the bound. Commands run in order, and
[prefetches](node-socket.md#prefetches) let a pipeline share its round trips to the masters. **With one connection, or with no pipeline, it is slower than Valkey** (0.95x and 0.82x),
which answers from its own memory.

Cases `interfaces/*`, on 8 nodes:

| Client | p50, ms | p99 |
|---|---|---|
| Python client, one thread: lock and acknowledged release | 0.29 (0.30) | 0.52 (0.52) |
| redis-py on one Valkey instance: `SET NX PX` and `DEL` | 0.22 (0.22) | 0.34 (0.34) |
| One `redis-cli LOCK` process | 4.9 (5.2) | 8.6 (8.8) |
| One `interlock status` process | 20 (23) | 27 (29) |

Cases `operator/*`: with `status`, `blockers`, `locks`, `deadlocks`, `events` and `top` running back to back, about 90 commands a run, p99 lock time at peak was
510 (516) µs, against 381 (399) without them.

## On a disturbed host

An earlier series, at commit 944b350 on a virtual machine of the same type, was slow for every backend. It shows what a contended host costs.

| Figure | Interlock | `valkey` | `none` |
|---|---|---|---|
| p99 lock time at peak, ms | 2.3 (4.8) | 5.5 (6.5) | 3.4 (3.9) |
| The same at 900,000 requests/s | 12.6 (34.6) | 19.5 (31.2) | 3.5 (4.8) |
| Million requests/s carried of 3 million offered | 1.11 (1.11) | 1.24 (1.09) | 2.97 (2.94) |
| Thousand pipelined socket commands/s, 8 nodes | 398 (260) | 418 (313) | – |
| Idle CPU on 8 and 64 nodes, % of a core | 1.6 (1.7); 3.3 (3.6) | – | – |
| Recovery from a crash on 16 and 64 nodes, ms | 403 (433); 571 (602) | – | – |

**There Interlock kept its lead at peak, but lost it at saturation**, and 64 nodes missed the targets for idle CPU and recovery. Nobody was evicted without a fault.

## Separate machines

Interlock against Valkey 9.1.0, with one node per host and the disk on one more host. Each host is
a virtual machine with 4 AMD EPYC cores and 16 GiB, on a tunnelled network with a 60,000-byte MTU and
an idle round trip of about 3 ms. The tunnels use the hosts' own cores, processor speed can differ
between hosts by up to a factor of 2, and the runs last 3 to 4 s, so these figures do not predict a
physical network. Each cell is the median of the runs, with the worst in parentheses; no run was
discarded. The idle round trip is each run's p50.

Copy the two files that `init` writes to every host, and start the disk on its host:

    interlock init --disk DISK_HOST --node HOST_0 --node HOST_1 ...
    interlock disk --config cluster.toml

Then run on each host, with its node ID as I and 4,096 times the host count as S:

    interlock bench --workload ticketing --duration 4 --compare valkey --config cluster.toml --id I
    interlock bench --workload rows --duration 3 --sessions S --compare valkey --config cluster.toml --id I

### Latency: `ticketing`

Every run held 300,000 requests/s within 0.3%, with 2 million live resources.

| Hosts | Backend | Runs | Lock time p50, ms | Lock time p99, ms | Request p99, ms | CPU, µs/request | Messages/request | Idle round trip, ms |
|---|---|---|---|---|---|---|---|---|
| 8 | Interlock | 3 | 8.6 (8.7) | 32.9 (34.1) | 11.1 (11.5) | 24.1 (24.3) | 1.17 (1.18) | 2.9 (3.3) |
| 8 | Valkey | 3 | 29.9 (32.8) | 81.3 (88.6) | 17.3 (18.6) | 34.7 (34.8) | 4.00 (4.00) | 2.8 (2.9) |
| 16 | Interlock | 1 | 12.8 | 50.6 | 15.1 | 44.2 | 1.32 | 3.2 |
| 16 | Valkey | 1 | 50.1 | 202 | 44.0 | 55.3 | 4.00 | 5.8 |
| 32 | Interlock | 1 | 9.8 | 44.0 | 13.6 | 83.3 | 1.43 | 2.8 |
| 32 | Valkey | 1 | 57.9 | 179 | 32.8 | 99.2 | 4.00 | 3.1 |

Interlock's p99 is 0.40x Valkey's on 8 hosts, and 0.25x in the single runs on 16 and 32; Valkey's run on 16 had a slower
network. Deadlock victims were 0.08% to 0.18% of Interlock's transactions. The Valkey backend has no queues or deadlocks.

### Throughput: `rows`

| Hosts | Backend | Runs | Million requests/s | Request p99, ms | CPU, µs/request | Idle round trip, ms |
|---|---|---|---|---|---|---|
| 8 | Interlock | 3 | 1.02 (1.00) | 38.0 (43.8) | 11.8 (12.4) | 3.1 (3.3) |
| 8 | Valkey | 3 | 1.13 (1.11) | 42.7 (53.7) | 9.1 (9.4) | 3.0 (3.1) |
| 16 | Interlock | 3 | 1.52 (1.51) | 52.2 (60.3) | 13.6 (14.1) | 3.0 (3.1) |
| 16 | Valkey | 3 | 1.82 (1.77) | 48.5 (50.3) | 10.8 (11.0) | 2.8 (2.8) |
| 32 | Interlock | 3 | 2.34 (2.28) | 50.6 (57.1) | 15.7 (15.9) | 2.8 (2.8) |
| 32 | Valkey | 3 | 2.34 (2.31) | 55.3 (69.2) | 15.8 (16.1) | 2.6 (2.9) |

**Here Interlock has no lead: its rate is 0.90x, 0.83x and 1.00x Valkey's.** The loop is closed, and each attempt takes one
round trip on either backend. Four times the hosts give 2.3 times the throughput. One run on 32 hosts had 154 `retryable` errors.

No run had a violation, an eviction or a missing node. Each host checks only its own history, so conflicts between hosts
were not checked, and seven of Interlock's nine `rows` runs checked a sample of 14% to 29% of the names.
