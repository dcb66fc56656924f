# Why try-locks were slower than in 0.3.2

## Problem

`rows` had lost [about 20%](measurements-0.5.0.md), for an unknown cause. An *attempt* is one try-lock, its answer and any release, as in [the count of instructions](engine-instructions.md).

## Method

The VM has no hardware counters. So both versions were sampled with `perf`, and `addr2line -i` attributed each sample's preceding instruction to its inlined callers. Only the request
path's components need `-g1` for that. On two nodes without link-time optimization, the engines took 823 ns per attempt in 0.3.2, and 1,008 ns at 03995886.

**Wrong guess: that added checks had added instructions.** They account for a few ns each. Most of the difference was a few instructions that wait.

## Causes

The times are ns per attempt, from single profiles, which vary by 15%.

| Cause | Time | Change |
|---|--:|---|
| The prefetch pass had gained work for a failover and for large tables: answers, witness records and holders. With few locks it only waited for misses that the handlers would have overlapped. | 62 more | Answers are prefetched above 1,024 pending requests, and a master's locks above 4,096 locks. A single message gets no second pass. |
| Each index had 512 segments. A witness has one index for each master, with few records, whose turnover drew all segments into the cache. The directory's is similar. | About 50 on 8 nodes, partly in the row above | An index is one small table until it first exceeds 1,024 entries. It keeps the same 29 bits, so its collisions do not change. |
| A bucket on the heap straddled two cache lines, of which one was prefetched. | About 10 | Heap blocks of indexes and pools are aligned. The next bucket is prefetched too. |
| `AcquireMessage` had grown to 136 bytes, which GCC clears with `rep stos`. | 16 | The linker gets `-mmemset-strategy`. |
| Not new: a 16-byte copy of an optional or an event whose fields were just written waits for those stores. | About 35 in five places | They are filled in place. |

**Wrong guess: that `Type value;` in place of `Type value{};` avoids the clearing.** GCC folds the constructor into the same instruction.

## Results

    interlock bench --workload rows --duration 2 --warmup 0 --seed S

Million grants/s of optimized builds on 8 nodes and 32 cores, alternating, with seeds 4421 to 4423. No run had a violation.

| Build | First series | Second series |
|---|---|---|
| 0.3.2 | 4.75, 4.42, 4.36 | 3.42, 4.07, 4.26 |
| 4bbb0d16 | 3.79, 3.88, 3.85 | 3.31, 3.63, 3.69 |
| The last three rows above, and the rules for answers and single messages | 4.02, 3.94, 3.87 | 3.54, 3.83, 4.02 |
| Also the small indexes, and the rule for a master's locks | | 3.74, 3.85, 4.18 |

The changes within a row were not timed by themselves. Together they gain 6 to 13%. **2 to 6% of the regression remain** in the last two rounds; 0.3.2's first round had a disturbance, with a p99 of 0.8 ms.

`ticketing --names hashed --duration 2` did not change measurably. Its p99 was 305, 377 and 362 µs, against 328, 354 and 455 before, and 868, 1,049 and 967 on Valkey. That is 0.35 to 0.37
times Valkey's, where the target is 0.3. It takes 2 bytes more per lock.

## What stands in the way

- The remaining items take about 10 ns or less each: lockspaces, the conversion log, the index of locks by name, and in the client the lock's state and the backlog check.
- On 8 nodes the lock code is about 40% of an engine's time. The rest is socket calls, and cache lines that the send thread or a session has written.
- `ticketing` runs at a tenth of the rate that the engines carry, so its p99 does not follow their time per request. It was not profiled.
