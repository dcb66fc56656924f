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

## Not run

A leave, partition or join of `national`; the cases of `scripts/benchmark`; and the benchmarks of pages, ranges, lockspaces, prepared transactions and 200,000 deadlocks.
