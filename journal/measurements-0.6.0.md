# Measurements of 0.6.0

## Method

Release builds of 9413a732 (0.5.0) and 3a72908d ran alternately on a VM with 32 AMD EPYC vCPUs that ran nothing else. Each cell lists three runs in order. The vCPUs waited 0.5 to 3.9 s for their host in each round.
No run had a violation, and no survivor's transaction was refused. `national` checks 1/16 of its names.

    interlock bench --seed 4421 --workload national --round-trip-us 100 --duration 5

## Results

| Figure | Limit | Aim | 9413a732 | 3a72908d |
|---|--:|--:|---|---|
| `national`: p99, ms | 2.4 | 4.8 | 7.0, 6.1, 6.7 | 6.4, 6.0, 6.7 |
| Its median, ms | 0.55 | | 2.1, 1.9, 2.0 | 1.9, 1.9, 2.0 |
| Its load of 64 million locks, s | | | 20, 16, 19 | 17, 14, 16 |
| Its bytes per lock | | 200 | 201 | 204 |
| `--fault kill:5@1`: p99, ms | 21 to 55 | 20 | 56, 222, 54 | 80, 84, 46 |
| Its median, ms | | | 2.7, 2.4, 2.3 | 2.9, 2.8, 2.7 |
| Its longest conflict-free wait, ms | 25 | 50 | 43, 52, 43 | 50.01, 45, 47 |
| Its longest wait, s | | 0.5 | 0.35, 0.42, 0.33 | 0.33, 0.41, 0.35 |
| `--fault kill:2,6@1`: p99, ms | 220 | 100 | 2,265; 554; 1,921 | 696, 382, 621 |
| Its longest conflict-free wait, ms | | 550 | 389, 411, 373 | 365, 327, 348 |
| Its longest wait, s | | 2 | 8.6, 0.61, 1.1 | 0.91, 0.52, 0.46 |
| `ticketing --names hashed --duration 3`: p99, µs | | | 467, 367, 487 | 412, 514, 360 |
| `rows --duration 2`: million try-locks/s | | | 2.74, 2.99, 2.97 | 3.04, 2.51, 2.69 |
| `hot-row --duration 2`: thousand handoffs/s | | | 51, 62, 64 | 36, 27, 32 |
| The first `scripts/build`, s (once) | | 183 | 366 | 155 |

**Only the build meets its aim.** The ranges overlap in every row of p99. Two crashes were better in each pair. `hot-row` is halved by [the removal of direct grants](direct-grants-removal.md), and the median after a crash is higher, probably because the rebuild takes more of the engines.

The removal cost `national` 10%, and its third hop is now a fourth, which raises the limit to about 2.6 ms. [The rings](socket-handoff.md) and [huge pages](huge-pages.md) have about made up for that.
**The gain of 6 to 13% in try-locks, [measured on another host](try-lock-regression.md), did not show here.** The candidate also has the later fix of ORDER-32, which adds an index of sent requests. That was not separated.

## Where the time goes, and what stands in the way

| Miss | Measurement | Obstacle |
|---|---|---|
| Steady p99 | [One hop](socket-handoff.md#where-one-hop-goes) | A packet costs 10 to 14 µs in the kernel's TCP. On a slow host both of a node's threads are saturated, and no vCPU is spare. |
| One crash, two crashes | [The phases](crash-latency.md#phases) | Over 1% of the transactions wait for the lease of 300 ms or for the demotion. Both aims are below that limit. |
| The rebuild, a leave and saturation on 16 machines | [Those runs](sixteen-machines-0.6.0.md) | The slowest machine, on hosts with up to 4.6 cores of steal |
| The socket | [Its limit](socket-limit.md) | Twice an echo server's CPU time, on cores that are already full |
| `processes` | [The scans](session-scans.md) | 10 to 14 µs more CPU per request than 0.3.2, whose cause is unknown |
| `ticketing` at 0.3 times Valkey's p99 | 0.35 to 0.37 | Not profiled again. [The send thread](send-thread.md#the-tail-at-peak-with-an-engine-thread) might reach it, for a second core. |
