# The baseline

The tag `baseline` is commit `792982b23b8905be678682ef93eab291ca347c37`: first-requester placement, no delegation, no
upgrade rights, and an engine thread. Later figures are compared with it, each side measured by its own `interlock bench`.

## Peak load for 60 s

`interlock bench --workload ticketing --duration 60`, which is the case `sustained/peak/*` of `scripts/benchmark`: 8 nodes, 40,000
sessions, on a 32-vCPU AMD EPYC VM that ran nothing else. One run each, the baseline's in a sitting of its own. Memory is the nodes' RSS less the load generator's.

| | Requests/s | Live resources | Violations | MiB at 0, 30 and 60 s | Lock time p50, µs | p99 | Messages per request | Bytes per lock |
|---|---|---|---|---|---|---|---|---|
| `baseline` | 299,749 | 2,000,260 | 0 | 663, 678, 678 | 3,293 | 28,180 | 2.63 | 355 |
| Commit ca713b5 | 299,814 | 2,002,060 | 0 | 577, 586, 586 | 89 | 389 | 1.11 | 307 |
| Its `valkey` backend | 299,814 | 2,000,550 | 0 | 381, 382, 382 | 485 | 1,319 | 4.00 | 200 |

The baseline's 60 s run was taken while other tenants disturbed the host: over that sitting the vCPUs waited for 3.5% of the time that they
ran, against under 0.1% in the next one. There, three interleaved runs of 5 s gave it a p50 of 2,015 µs and a p99 of 5,243 (worst 5,603), against
545 and 1,442 for the `valkey` backend. Those are the figures to compare with. [measurements-abe284a.md](measurements-abe284a.md) has
the baseline's figure for each target.

## What it showed

- The classic design was 3.6 times slower than the peer at p99, although it sent fewer messages.
- A node failure rebuilt only about 5 resources. The node that takes a seat's NL lock first also masters it, so its seats vanish with
  it. The baseline's recovery times are therefore not for the same work as later ones, which rebuild 209,000.
