# Measurements of single features

Each was taken when its feature was built, and was not repeated at the release. [docs/performance.md](../docs/performance.md#other-features) has a summary.

## Pages

`build/bin/page_benchmark 0 100` times a request until its grant, while another node caches the lock in EX. Three nodes ran in one process, on 3 CPUs of a busy host.
The figures are the ranges of the medians of six runs, in µs.

| Added round trip | Lock alone | With an 8 KiB [page](../docs/reference/pages.md) | With 64 KiB | 8 KiB through the disk |
|--:|--:|--:|--:|--:|
| 0 | 39–92 | 60–107 | 146–217 | 4,198–6,395 |
| 100 | 207–246 | 236–263 | 306–407 | 3,554–7,690 |

## Durable bookings

`interlock bench --workload durable-booking --duration 7 --warmup 2`, with and without `--pages-through-disk`, on a 32-vCPU AMD EPYC virtual machine.
The figures are the median and the worst of three alternating runs.

| Pages move | Bookings/s | p99, ms | Restart of all 8 nodes, s |
|---|--:|--:|--:|
| With grants | 61,623 (49,915) | 27.5 (33.8) | 9.6 (10.5) |
| Through the disk | 17,742 (16,519) | 115 (152) | 5.2 (5.7) |

That is 3.5 times the rate at 0.24 times the p99, which misses the targets of 4 and 0.1. The log write takes over half of a booking's time.
No checkpoint ends within these runs.

## Range locks

`build/bin/range_benchmark` measures the CPU time of a lock and its release on all nodes together, while 2^20 locks are held: on as many resources, or as ranges of one.
These are single runs on 3 CPUs of a busy host, in µs.

| Build | Master | Plain | Range of integers | Range of 21-byte keys |
|---|---|--:|--:|--:|
| Release | Local | 2.0 | 4.3 | |
| Release | Remote | 2.8 | 4.8 | |
| `-O1` | Local | 2.0 | 4.7 | 9.0 |
| `-O1` | Remote | 2.6 | 5.6 | 10.4 |

The target is 3 times a plain lock. The long keys miss it, and their time includes formatting them. The other figures are from the same host:

- **Bookings.** In three alternating `-O1` runs of `interlock bench --nodes 3 --duration 5`, `journeys` made 80,000 to 132,000 bookings per CPU-second, and `journey-legs` 35,000 to 46,000.
  Each pair had a ratio of 2.3 to 2.9, and no run had a deadlock.
- **Plain locks.** Ranges add 2.2 to 2.4% to the engines' instructions for a try-lock, and 3.2% for a contended request, as counted by callgrind on four simulated nodes. No record has grown.
- **Takeover.** The crash of the master delayed the requests of a resource with 100,000 ranges by 0.3 s, and with a million by 2.0 s. Its leave delayed them by 0.2 and 1.3 s.

## Lockspaces

`build/bin/lockspace_benchmark attached|socket 2 3` times bookings of 10 locks, while a client of another [lockspace](../docs/reference/lockspaces.md) floods the same node.
Two nodes and both clients shared 3 CPUs of a busy host, so the p99 is [noisy](lockspace-fair-share.md#measurements). Each cell is the range of three runs. No booking was refused.

| The other client | Attached: p99, ms | Its 1,000 requests/s | Socket: p99, ms | Its 1,000 requests/s |
|---|--:|--:|--:|--:|
| None | 1.0–1.9 | | 1.5–4.8 | |
| Floods the bookings' lockspace | 1.8–2.4 | 424–1,018 | 12.0–13.5 | 152–181 |
| Floods its own | 0.9–1.6 | 110–176 | 2.0–3.2 | 24–43 |
| Repeats refused requests at its quota | 5.1–7.2 | 2,349–3,178 | 2.2–4.5 | 179–209 |
| Takes and ends 200,000 locks | 2.2–2.4 | 103–162 | 1.9–4.5 | 27–29 |

## Prepared transactions

The [benchmark's](../docs/benchmarks.md#prepared-transactions) defaults at 089eeda8, on a VM with 32 AMD EPYC vCPUs: 2 million persistent locks on 8 nodes, in three runs.

| Figure | Median | Worst | Target |
|---|--:|--:|--:|
| p99 of a prepare of 10 locks at 20,000 a second, ms | 10.4 | 12.0 | twice the next row |
| p99 of a durable write at that rate, ms | 10.4 | 12.6 | |
| Longest conflict-free wait in a crash, ms | 50 | 53 | 100 |
| The same for the member that writes the log | 77 | 86 | 100 |
| The same in a rejoin | 59 | 71 | 100 |
| Cold start, until every node grants, s | 1.8 | 1.9 | 5 |
| Bytes per lock | 494 | 495 | 400, missed |
