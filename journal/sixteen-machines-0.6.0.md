# `national` on 16 machines, 0.6.0 against 0.5.0

## Questions

One host with 32 cores cannot give 16 nodes their own cores, so these need machines. The smallest cluster that answers them has 16 with 8 cores, and one for the disk service.

1. How long do the rebuild after a crash and one leave take now, at full size and load? The aims are 5 and 44 s.
2. At which rate do the nodes saturate, and in what does the engine's thread then spend its time? The aim is 4 million requests/s.
3. Do [direct grants](direct-grants.md) cut the p99 by 15% on a real network?

## Method

The machines are those of [the earlier series](where-the-time-goes.md#method). Their provider gives 3 ms as the least round trip, so every run has `--regions 64`. On host I:

    interlock bench --workload national --seed 7919 --regions 64 --warmup 2 --config cluster.toml --id I --json

Release builds of 9413a732 and ff357aa1 ran alternately, each in a fixed time slot with a new disk image. Times come from the nodes' logs.

**The hosts were badly contended, and got worse.** Three machines were replaced. Ten more were then added, and the 16 with the least steal in a probe of 12 s were kept. That did not help:
in each run the median machine lost 0.5 to 1.9 of its 8 cores, and the worst 1.7 to 4.6. Most runs had one to four demotions without a fault, and **only 4 of the 21 runs below ended within their slot, so only those had their answers checked.**
None of the four had a violation. The cluster used about 130 core-hours.

## Results

| | Limit | Aim | 9413a732 | ff357aa1 |
|---|--:|--:|---|---|
| A crash: the end of the rebuild on half of the survivors, s | 1.8 | 5 | 37, over 57, over 61 | 14, 34, 10 |
| On 90% of them | | | 37 | 25, 37, 14 |
| On the last | | | 41 | 32, 39, 17 |
| One leave, s | 22 | 44 | over 90, over 83, over 60 | 67, 61, 71 |
| Million requests/s of 4 offered, with 32 million locks | | 4 | no report, 2.94, no report | no report, 3.28, 2.88 |

**All three aims are missed.** The load ended 32 s after a crash and 59 s after a leave began, so longer times include a period without load. "Over" marks a run that its slot ended.
The one crash with a report had a conflict-free wait of 272 ms, 4,490 refusals and one demotion. Three further runs at 4 million with `send_thread_threshold_percent = 12` gave no report.

- **The slowest machine sets the rebuild.** All members [follow the longest announced interval](rebuild-pacing.md), and a machine with three cores of steal announces the maximum. At 8 ms, batches of 256 restore a survivor's 270,000 locks in 8.4 s,
  which fits the two better runs. The last survivor ends 3 to 18 s after half of them, in a phase that was not traced. The run of 34 s had three demotions.
- **The leaves** moved about 60,000 resources a second, against [243,000 on one host](handover-overlap.md). In the first, the leaver lost 3 to 4 cores for long periods, and another node was demoted twice. The second had no demotion, and was not traced.
- **Saturation follows the steal.** In an earlier, quieter run of an -O2 build with the send thread's rings and without direct grants, the cluster carried 3.56 million requests/s. All but one of the machines with at most 0.1 cores of steal carried 97% or more of their 250,000,
  and one with 1.1 cores a third. The engine of another with that much spent 39% in messages, 34% in operations and 12% in `send`. Its send thread was off.
- **Direct grants could not be compared.** One run with them had a median of 49 ms and aborted over 1% of its transactions. Six later runs, with and without them, did not end within their slots. The [decision](direct-grants-removal.md) rests on one host.

## What stands in the way

- **A slow machine that is not slow enough to stay demoted.** It keeps its share of the resources, and paces every rebuild and handover. A pace for each destination would free the other fourteen, but the phase still ends with the slowest.
- **One engine thread.** Three quarters of it are lock code, whose tables miss the cache. The socket calls that the send thread could take are about a sixth.
- **These machines.** No aim can be confirmed or refuted on hosts that take a sixth of the median machine's time.

## Mistakes

Four minutes were lost to a script that deleted the disk image and kept the service's state file, which the service rightly refused. The slots were sized from quiet runs, and left out the 25 s of the idle probe at this round trip.
