# Measurements of version 0.3.2

## Against 0.2.0

These figures compare 0102b31 with c5dfb14 on a VM with 32 AMD EPYC vCPUs: the median of three alternating runs, and the worst.
The first four rows are from `interlock bench --workload NAME --duration 5` (`rows`: `--duration 2 --sessions 3072`), and the rest from `scripts/benchmark NAME`.

| Name | Figure | 0.2.0 | 0.3.2 |
|---|---|--:|--:|
| `ticketing` | p99 lock time, µs | 324 (356) | 406 (422) |
| `ticketing` | p99 deadlock resolution, ms | 0.09 (0.10) | 0.35 (0.51) |
| `hot-table` | p99 deadlock resolution, ms | 0.50 (0.65) | 11.0 (11.1) |
| `rows` | Million try-locks/s | 5.73 (5.35) | 5.60 (5.14) |
| `interfaces/python` | Requests/s | 2,214 (1,694) | 2,356 (2,169) |
| `sqlite/disjoint/8-nodes` | Commits/s | 2,669 (2,618) | 1,736 (1,725) |
| `sqlite/disjoint/8-nodes-default` | Commits/s | 513 (412) | 307 (298) |
| `disk/read/interlock` | Reads/s | 573 (519) | 601 (597) |

## Targets that 0.2.0 missed

Targets are in parentheses. Figures marked † predate eb03e47.

- **p99 against Valkey's:** 0.37x at peak with hashed names (0.3x, which text names meet). Long transactions reach 0.72x, and a busy host a noisy 1.6x (both 0.5x).
- **Try-locks:** 2.3x Valkey's best run (2.5x, met against its median), at 3,792 instructions each (3,750).
- **Speed against abe284a:** `hot-row` 0.86x (0.9x); Python calls and one connection's pipelined `LOCK` 0.5x; pipelined `UNLOCK` 0.94x.
- **p99 against `queue`:** `workers` 1.5x (1.25x), `processes` 3.0x (2.5x), `socket` 276x (10x).
- **[Blocking sessions on 8 machines](wake-order.md#second-series)†:** with 4 cores, `processes` carries 268,000–295,000 requests/s (300,000).
  With 8, it carries 577,000 (600,000) and `threads` 887,000 (900,000). Their peak p99 is up to 2.2x and 7.8x that of `queue` (1.5x).
  Half of six runs demoted a node without a fault.
- **[Evictions by CPU load](starvation.md)†** (none): overloaded embedded threads can cause one without real-time priority.
- **[One of 64 machines fails](cluster-size.md#with-the-demotion-margin)†** while three lack CPU: conflict-free waits reach 781 ms (100) and others 12.7 s, with 14,000 refusals.
- **Sustained thrashing:** unrelated p99 of 54 ms, [in other runs](admission-losses.md#sustained-thrashing)† up to 70 (50). Almost nothing commits in its first second†.
- **Admission on against off** (equal): starvation causes refusals.
- **[A surge without deadlocks](admission-losses.md)†:** p99 of 4.6 s, as with admission off; the previous release had 1.6.
- **SQLite on 8 nodes:** 3.7x one node (5x), 0.6x stock (2x).
- **[Wait history](wait-history.md#cost)†:** adds 5.4% to p99 (5%).
