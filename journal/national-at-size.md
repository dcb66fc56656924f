# `national` at full size

## Question

Do the server events of [`national`](national-workload.md) meet [their targets](../docs/performance.md#national) at 64 million locks, and is `ticketing` as fast as at 10b1764?
**Mostly not.** Conflict-free waits are near their targets, but a recovery overloads the survivors for 9 s, and `ticketing` at 3 million requests/s has regressed.

All runs had 8 nodes on one otherwise idle VM with 32 AMD EPYC vCPUs. Its host had other tenants. *vCPU wait* is the time for which the vCPUs waited for that host.

## Runs at 2896babf

    interlock bench --workload national --round-trip-us 100 --seed 7919 --json --duration D --fault FAULT

The runs are in the order of execution. The vCPU wait covers a run and the next. The p99 is the maximum of the timeline's intervals. None of the runs had a violation, with 1/16 of the names checked.

| Fault | D, s | Longest conflict-free wait, ms | Longest wait, s | Refusals | Maximum p99, ms | Recovery, s | Bytes per lock | vCPU wait, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `leave:3@1` | 45 | 50.6 | 0.64 | 6,109 | 369 | null | 208 | 27.7 |
| `kill:3@1` | 8 | 91 | 5.59 | 111,239 | 4,832 | 9.6 | 202 | |
| `pause:3@1` | 8 | 119 | 5.55 | 137,376 | 4,832 | 10.0 | 203 | 5.3 |
| `drain:3@1` | 8 | 14 | 0.03 | 0 | 15 | null | 201 | |
| `leave:3@1` | 45 | 38 | 1.49 | 40,705 | 738 | null | 210 | 1.0 |
| `kill:3@1` | 8 | 65 | 2.68 | 49,514 | 2,416 | 9.0 | 203 | |
| `pause:3@1` | 8 | 84 | 2.31 | 14,600 | 1,812 | 8.9 | 204 | 0.1 |
| `kill:2,3@1` | 8 | 282 | 2.08 | 42,668 | 1,611 | 10.3 | 203 | |
| `leave:3@1` | 45 | 16 | 0.29 | 0 | 268 | 38.2 | 207 | 0.3 |
| `kill:3@1` | 8 | 53 | 1.87 | 34,782 | 1,745 | 9.0 | 203 | |
| `pause:3@1` | 8 | 134 | 3.66 | 52,887 | 2,819 | 8.9 | 203 | 0.3 |
| `leave:2@1`, `kill:3@1.5` | 30 | 334 | 2.21 | 116,584 | 1,544 | null | 207 | |

One more run, on another VM, had `--duration 6 --voters 3 --fault kill-voter:0@1`: a conflict-free wait of 12 ms, a p99 of 10 ms, no refusal and no violation.

- The refusals were `queue_overload`, apart from at most 4 `recovery` errors per run. Each run with a crash or pause had one demotion, and the others had none.
- The p99 before the fault was 7 to 13 ms, so no run could return below 6 ms. A remote request on the idle cluster took 239 to 281 µs (median), with the added 100 µs.
- After a crash or pause, the maximum p99 of every remaining second was over 100 ms, but for one last second of 16 ms. The survivors carried 1.25 to 1.48 million requests/s.
- A leave's p99 was mostly 9 to 20 ms. Its bursts were in seconds 5 to 10, 43 and 44 of the first run, 31 to 37 of the second, and 30 of the third. Their cause was not traced.
- Null means that the benchmark did not see the event end. So the drain's figures cover only its first 7 s.

## Earlier single runs

| Commit | Crash | Pause | Drain | Leave | Bytes per lock |
|---|---|---|---|---|--:|
| 91a3c921, background batches of fixed size | 114 ms, 123,367 refusals, p99 of 0.7–4 s for the rebuild's 8.7 s | 142 ms, 93,081 refusals | 8.7 s, 2 demotions | 2,406 progress violations | 234 |
| 61d92294, pacing by loop iterations | 154 ms, 44,931 refusals, p99 of 0.1–2.7 s | | 8.9 ms, no refusal, p99 of 10–15 ms against 8 steady | 2,275 progress violations | 200–203 |

The first time in a cell is the longest conflict-free wait. The cause of the 8.7 s in the drain is unknown; that run had 58 s of vCPU wait.
The leave's violations at 61d92294 arose because the benchmark's page cache stopped answering notices before a handover of over 24 s. 792bf40a changed that.
The crash's refusals at 2896babf range from 34,782 to 111,239, so the two single runs do not show what the pacing gains.

## `ticketing`, 10b1764 against 2896babf

    B='interlock bench --workload ticketing --seed 7919 --names hashed --duration 4 --json'
    X='--rate 3000000 --regions 10 --resources 20000000 --sessions 400000'

The commits ran alternately. Each cell lists three runs in order, none with a violation.

| Command | Figure | 10b1764 | 2896babf |
|---|---|--:|--:|
| `$B` | p99 lock time, ms | 0.46, 0.47, 0.54 | 0.57, 0.49, 0.46 |
| | Aborted transactions | 3, 2, 4 | 2, 2, 2 |
| | Bytes per lock | 402, 403, 403 | 309, 313, 309 |
| `$B $X` | p99 lock time, ms | 1.4, 1.4, 2.1 | **78, 72,** 1.5 |
| | Aborted transactions | 35, 40, 41 | **6,191; 15,698; 2,664** |
| | Refusals among them | 0, 0, 0 | 5,934; 15,255; 2,631 |
| | Bytes per lock | 302, 302, 302 | 205, 205, 205 |
| `$B $X --fault kill:3@1` | Longest conflict-free wait, ms | 284, 234, 239 | 93, 67, 56 |
| | Aborted transactions | 292,568; 272,487; 274,646 | **509,197; 503,354;** 216,672 |
| | Summed stall, s | 110,583; 105,112; 101,213 | 98,794; 72,888; 68,370 |
| | Recovery, s | 1.3, 1.3, 1.3 | **5.8, 3.7, 3.5** |
| All, and for 2896babf the other runs on that VM | vCPU wait, s | 2.6, 1.3, 5.2 | 17.1, 4.3, 0.5 |

The regression without a fault was not traced. The host alone does not explain it: the run with the least vCPU wait had refusals too, and no run of 10b1764 had any.

Two earlier commits, alternately, four runs each without a fault. bf9f9beb, which has the index of locks by name: p99 1.1, 1.1, 1.2 and 53 ms, no refusal.
b875b4b8, which adds the smaller resources, the bucket index and the restoration on demand: 1.2 ms three times, and one run with 52,365 refusals (`queue_overload`).
That run was overloaded from its start for 2 s, and then at 1 ms. So the steady cost is about the same, and a backlog drains too slowly. Four runs cannot separate the two commits.

## [200,000 deadlocks](deadlock-size.md) at 2896babf

`interlock bench --workload many-cycles --deadlock-size 200000 --seed 7919 --json` closes four groups. Each of the 800,000 cycles had exactly one victim in every run.

| Run | Longest cycle, s (target 2) | `ticketing` p99, ms (target 10) | Demotions | Violations |
|---|--:|--:|--:|--:|
| 1 | 1.59 | 271 | 1 | 0 |
| 2 | **2.23** | 1,980 | 3 | 37,703, the first of them a cycle over 2 s |
| 3 | 1.47 | 157 | 1 | 0 |

Each run exceeded the 55 s `timeout` around it and received SIGTERM, but wrote its whole report.

## Not run

A partition, a join, a crash during a join, an upgrade, and 16 nodes.
