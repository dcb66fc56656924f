# Measurements of version 0.5.0

All runs had 8 nodes on an otherwise idle VM with 32 AMD EPYC vCPUs, and `--seed 7919` except for the upgrade. *Steal* is the time for which its vCPUs waited for the host, from `/proc/stat`.
Each cell lists its runs in order. No run had a violation.

## 5c2ee213 against 10b1764

The commits ran alternately. No run had over 4 s of steal. Valkey was 9.1.0. *Protocol 7* is 5c2ee213 with a temporary patch of the benchmark that sets `initial_protocol_version`.

    B='interlock bench --workload ticketing --names hashed --duration 4'
    X='--rate 3000000 --regions 10 --resources 20000000 --sessions 400000'
    H='interlock bench --workload hot-row --duration 2'

| Command | Figure | 10b1764 | 5c2ee213 | Other |
|---|---|---|---|---|
| `$B` | p99, ms | 0.49, 0.39, 0.37 | 0.54, 0.43, 0.34 | Valkey: 1.27, 1.18, 1.13 |
| | Bytes per lock | 402, 401, 403 | 314, 318, 314 | Valkey: 200, 202, 200 |
| `$B --acquire-all --rate 250000` | p99, ms | | 0.25, 0.22, 0.21 | Valkey: 0.34, 0.33, 0.34 |
| `$B $X` | p99, ms | 1.36, 1.12, 1.06 | 1.66, 1.43, 1.54 | Protocol 7: 1.16, 1.27, 1.16 |
| | Aborts, none a refusal | 35, 34, 33 | 32, 36, 38 | Protocol 7: 30, 35, 28 |
| `$B $X --fault kill:3@1` | Longest conflict-free wait, ms | 237, 275, 230 | 60, 62, 51 | |
| | Aborts | 270,988; 206,358; 114,210 | 544, 450, 305 | |
| | Refusals | 266,780; 202,306; 109,333 | 0, 0, 0 | |
| | Stall, s | 101,762; 75,889; 64,531 | 154,056; 159,020; 16,595 | |
| | Recovery, s | 1.27, 1.24, 1.20 | 3.90, 3.60, 3.39 | |
| | Maximum p99 of the last second, ms | 1.8, 1.3, 4.5 | 733, 559, 3.7 | |
| `$B --session-model socket --sessions 20000` | p99, ms | 241, 51, 51 | 566, 47, 42 | |
| | Aborts, none a refusal | 597, 236, 214 | 1,040, 240, 251 | |
| `$H` | Thousand commits/s | 31.3, 32.1, 32.2 | 53.8, 58.9, 52.0 | |
| `$H --round-trip-us 100` | Thousand commits/s | | 36.1, 41.6, 31.3 | Protocol 7: 6.6, 6.9, 6.4 |

Each crash had one demotion, and no other run had any.

[The p99 of 86 to 190 ms at bb5dd898](failover-overload.md#runs-at-bb5dd898) did not recur, so the contended host probably caused it. Protocol 8 adds about 0.3 ms at that load.
Both commits sent 1.3 messages per request. In one run of each under `perf`, p99 was 1.40 and 1.47 ms. The largest change in an engine's samples was `dispatch_messages`, from 17 to 21%.

## `national` at d3031ae9

    interlock bench --workload national --round-trip-us 100 --duration 8 --fault kill:3@2

The runs without a fault lasted 5 s. An idle remote request took 198 to 248 µs. No survivor's transaction was aborted or refused, though the nodes counted up to 3 `recovery` refusals in a run.

| Fault | p99 before, ms | Longest conflict-free wait, ms | Longest wait, s | Maximum p99, s | Stall, s | Recovery, s | Demotions | Steal, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Crash | 8.9 | 114 | 1.08 | 0.81 | 46,782 | 8.6 | 1 | 2 |
| Pause | 7.9 | 538 | 5.39 | 4.83 | 392,298 | 16.5 | **3** | 1 |
| None | 8.6 | | | | | | 0 | 0 |
| Crash | 9.4 | 125 | 3.60 | 3.22 | 174,349 | 9.5 | 1 | 6 |
| Pause | 8.9 | 230 | 2.16 | 1.88 | 87,631 | 8.2 | 1 | 17 |
| None | 45.9 | | | | | | 0 | 10 |
| Crash | 1,879 | 244 | 6.20 | 6.17 | 432,342 | 10.1 | 1 | 31 |
| Pause | 7.6 | 132 | 1.97 | 1.75 | 27,932 | 8.0 | 1 | 5 |
| None | 7.9 | | | | | | 0 | 0 |

The two further demotions in the first pause were not traced, and the host does not explain them. Only the last pause returned to 14 ms, after 3 s. The other runs ended above 400 ms.

## The upgrade at peak load

`tests/upgrade/check_peak_load.py` ran once, from d512dc2c to d3031ae9 and back, with 75 s of steal. **It fails, and does not hang.** It took 254 s, of which the benchmark's history check took about 140.

It committed 5,247,907 transactions at 299,771 requests/s, had no eviction or demotion, and kept all 400 prepared transactions. It aborted 897, where it expects none, and does not print their causes.
`ticketing` has deadlock victims without any fault, so that expectation may be wrong. The longest request took 233 ms (target 50), and the longest conflict-free one 72 ms. The p99 lock time was 53 ms.

## The manual's tables at e1fd4386

Three rounds of `scripts/benchmark --update-manual --repeats 1`, with the cases' own seeds, and 13, 5 and 108 s of steal in about 265 s each. `stall/starve` refused 3,894, 0 and 1,357 transactions,
and `thrashing-pause` 33,653, 24,932 and 41,145. Without admission, that case left about 185,000 unfinished. *None* means that aborts decide the percentile; that run's kind of abort was not printed.

| Case | Figure | Round 1 | 2 | 3 |
|---|---|--:|--:|--:|
| `targets/peak/interlock` | `transaction_lock_time_us.p99` | 496 | 561 | 528 |
| `targets/peak/valkey` | `transaction_lock_time_us.p99` | 1,384 | 1,548 | 1,409 |
| `targets/triple/interlock` | `transaction_lock_time_us.p99` | 791 | 733 | 1,524 |
| `targets/triple/valkey` | `transaction_lock_time_us.p99` | 4,620 | 3,621 | 5,407 |
| `rows/3072/interlock` | `requests_per_s` | 3,908,200 | 3,820,060 | 3,291,250 |
| `rows/512/2-shards/valkey` | `requests_per_s` | 1,962,710 | 2,157,580 | 1,475,410 |
| `rows/3072/interlock` | `request_latency_us.p99` | 856 | 803 | 1,401 |
| `rows/512/2-shards/valkey` | `request_latency_us.p99` | 557 | 578 | 569 |
| `traces/tree-index/interlock` | `transaction_lock_time_us.p99` | 256 | 293 | 725 |
| `traces/tree-index/valkey` | `transaction_lock_time_us.p99` | 815 | 795 | 1,442 |
| `socket/depth-64/8-nodes-wait` | `requests_per_s` | 385,654 | 466,418 | 362,450 |
| `socket/depth-64/valkey` | `requests_per_s` | 550,661 | 602,410 | 487,805 |
| `targets/peak/interlock` | `messages_per_request` | 1.31 | 1.31 | 1.31 |
| `targets/peak/valkey` | `messages_per_request` | 4 | 4 | 4 |
| `targets/peak/interlock` | `bytes_per_lock` | 317 | 318 | 319 |
| `targets/peak/valkey` | `bytes_per_lock` | 195 | 195 | 194 |
| `stall/kill/hashed` | `stall_seconds` | 43 | 42 | 53 |
| `stall/kill/hashed` | `conflict_free_request_latency_us.max` | 17,653 | 16,675 | 22,411 |
| `stall/pause/hashed` | `stall_seconds` | 930 | 837 | 784 |
| `stall/pause/hashed` | `conflict_free_request_latency_us.max` | 33,551 | 38,252 | 37,908 |
| `stall/kill-handler/hashed` | `stall_seconds` | 61,681 | 62,178 | 58,874 |
| `stall/kill-handler/hashed` | `conflict_free_request_latency_us.max` | 17,072 | 14,349 | 22,679 |
| `stall/flapping/hashed` | `stall_seconds` | 451 | 672 | 786 |
| `stall/flapping/hashed` | `conflict_free_request_latency_us.max` | 38,624 | 36,476 | 34,102 |
| `stall/starve/hashed` | `stall_seconds` | 639 | 491 | 883 |
| `stall/starve/hashed` | `conflict_free_request_latency_us.max` | 29,257 | 38,773 | 22,953 |
| `stall/drop/hashed` | `stall_seconds` | 59 | 56 | 73 |
| `stall/drop/hashed` | `conflict_free_request_latency_us.max` | 33,365 | 75,298 | 35,168 |
| `contention/flash-sale/hashed` | `commits_per_s` | 74,883 | 74,883 | 74,883 |
| `contention/flash-sale/hashed/off` | `commits_per_s` | 74,883 | 74,883 | 74,881 |
| `contention/flash-sale/hashed` | `unrelated.transaction_lock_time_us.p99` | 848 | 463 | 1,606 |
| `contention/index-build/hashed` | `commits_per_s` | 49,204 | 49,200 | 49,204 |
| `contention/index-build/hashed/off` | `commits_per_s` | 49,220 | 49,246 | 49,229 |
| `contention/index-build/hashed` | `unrelated.transaction_lock_time_us.p99` | 3,588 | 11,272 | 16,908 |
| `contention/thrashing-pause/hashed` | `commits_per_s` | 66,436 | 68,616 | 64,563 |
| `contention/thrashing-pause/hashed/off` | `commits_per_s` | 27,834 | 28,330 | 28,421 |
| `contention/thrashing-pause/hashed` | `unrelated.transaction_lock_time_us.p99` | 41,157 | 9,437 | 80,216 |
| `sessions/peak/queue/hashed` | `transaction_lock_time_us.p99` | 606 | 557 | 602 |
| `sessions/peak/workers/hashed` | `transaction_lock_time_us.p99` | 815 | 627 | 2,277 |
| `sessions/peak/threads/hashed` | `transaction_lock_time_us.p99` | 1,442 | 1,163 | 6,291 |
| `sessions/peak/processes/hashed` | `transaction_lock_time_us.p99` | 39,322 | none | 23,593 |
| `sessions/peak/socket/hashed` | `transaction_lock_time_us.p99` | 637,534 | 383,779 | 1,426,060 |
| `sqlite/disjoint/1-nodes-default` | `commits_per_s` | 602 | 574 | 556 |
| `sqlite/disjoint/8-nodes-default` | `commits_per_s` | 296 | 303 | 239 |
| `sqlite/disjoint/1-nodes` | `commits_per_s` | 592 | 583 | 534 |
| `sqlite/disjoint/8-nodes` | `commits_per_s` | 1,884 | 1,936 | 1,694 |
| `sqlite/disjoint/stock` | `commits_per_s` | 4,635 | 4,818 | 4,682 |
| `sqlite/contended/1-nodes-default` | `commits_per_s` | 606 | 582 | 614 |
| `sqlite/contended/8-nodes-default` | `commits_per_s` | 300 | 292 | 268 |
| `sqlite/contended/1-nodes` | `commits_per_s` | 642 | 602 | 566 |
| `sqlite/contended/8-nodes` | `commits_per_s` | 313 | 294 | 260 |
| `sqlite/contended/stock` | `commits_per_s` | 4,955 | 4,800 | 4,595 |

## 54527e86 against 10b1764

The commits ran alternately, with `$B` and `$X` as above. Steal was 31.9, 0.2 and 0.1 s in the rounds of 10b1764, and 4.0, 0.6 and 0.4 s in those of 54527e86, which include `national`.
No single run had more than 3 s, except the first of `processes` at 10b1764.

| Command | Figure | 10b1764 | 54527e86 |
|---|---|---|---|
| `$B` | p99, ms | 0.52, 0.34, 0.31 | 0.50, 0.42, 0.41 |
| | Longest wait, ms | 3.8, 3.6, 3.6 | 3.8, 3.6, 3.7 |
| | Aborts, all deadlock victims | 4, 3, 2 | 2, 1, 2 |
| `$B $X` | p99, ms | 1.34, 1.18, 1.02 | 1.80, 1.29, 1.02 |
| | Longest wait, ms | 11, 11, 11 | 14, 11, 11 |
| | Aborts, all deadlock victims | 31, 32, 28 | 37, 36, 30 |
| `$B $X --fault kill:3@1` | p99, ms | None in any run | 85, 497, 4.2 |
| | Longest conflict-free wait, ms | 238, 268, 214 | 59, 47, 50.4 |
| | Longest wait, s | 1.32, 1.19, 1.17 | 0.27, 0.29, 0.31 |
| | Refusals | 410,636; 222,369; 137,198 | 0, 0, 0 |
| | Deadlock victims | 2,434; 3,807; 4,044 | 299, 240, 184 |
| `$B --session-model processes --sessions 20000` | p99, ms | 11.7, 0.98, 0.80 | 7.0, 2.5, 1.6 |
| | Longest wait, ms | 22, 4.0, 4.0 | 21, 9.0, 6.1 |
| | Aborts, all deadlock victims | 34, 3, 4 | 21, 6, 6 |
| | Demotions | 0, 0, 0 | **1**, 0, 0 |
| | Steal, s | 28, 0, 0 | 2, 1, 0 |
| `interlock bench --workload rows --duration 2 --sessions 3072` | Million requests/s | 4.87, 5.83, 6.11 | 3.94, 4.72, 4.46 |
| | p99, ms | 0.66, 0.60, 0.62 | 0.94, 0.91, 0.93 |
| | Longest wait, ms | 2.2, 2.7, 2.0 | 2.5, 2.9, 1.6 |

*None* means that aborts decide the percentile. `rows` had its default seed and no abort. Each crash had one demotion and one eviction, and no other run had an eviction.

**`rows` and `processes` have regressed, and the causes were not traced.** `rows` was 19 to 27% slower in each round. The p99 of `processes` was 2 to 2.5 times as high in the two quiet rounds.
Its 39 ms at e1fd4386 did not recur, and remain unexplained. The demotion in its first run was not traced either.

## `national` at 54527e86

    interlock bench --workload national --round-trip-us 100 --seed 7919 --duration 5 --fault kill:3@1

These runs ended the three rounds above. None had an aborted transaction or more than 1 s of steal. Each crash had one demotion and one eviction, and the other runs had neither.
p99 covers the whole window, with its crash.

| Round | Fault | p99, ms | Longest conflict-free wait, ms | Longest wait, ms |
|--:|---|--:|--:|--:|
| 1 | None | 7.7 | | 33 |
| 1 | Crash | 60 | 48 | 371 |
| 1 | Crash | 78 | 47 | 432 |
| 1 | Crash | 50 | 40 | 401 |
| 2 | None | 6.9 | | 33 |
| 2 | Crash | 54 | 49 | 375 |
| 2 | Crash | 103 | 46 | 415 |
| 2 | Crash | 77 | 46 | 365 |
| 3 | None | 5.5 | | 26 |
| 3 | Crash | 37 | 45 | 351 |
| 3 | Crash | 45 | 45 | 329 |
| 3 | Crash | 167 | 43 | 408 |

The load ended 4 s after the crash, against 6 s [at 9c16260f](failover-cost.md#6c0890a1-against-9c16260f), and the recovery time was not recorded.
That commit's host was contended, so these runs do not separate a gain from the quieter host. Its [violation](failover-cost.md#one-violation-is-unexplained) did not recur, and remains unexplained.

## Not run

The benchmarks of pages, ranges, lockspaces, prepared transactions and 200,000 deadlocks.
