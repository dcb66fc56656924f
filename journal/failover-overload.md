# The backlog after a failure

## Problem

After a crash or a pause in [`national` at full size](national-at-size.md), the survivors refused 35,000 to 137,000 transactions, and p99 stayed at seconds until the load ended.
`ticketing` at 3 million requests/s sometimes did the same without a fault.

## Method

A temporary patch made each engine write its iterations, requests and messages per 100 ms, and the benchmark its waits by kind of name. `perf` sampled the engines.
All runs had 8 nodes on a VM with 32 vCPUs, whose host had other tenants. Each figure is one run unless noted.

## Findings

- **A survivor's engine is either idle enough or saturated.** Its iterations take about 25 µs or about 1,200 µs, at nearly equal request rates. One saturated
  node gives every transaction requests of 3 to 10 ms, and then the hottest train forms a convoy.
- **A saturated engine served 210,000 to 220,000 requests/s, and was offered about 240,000.** That is 8/7 of the steady 210,000, with the page cache's conversions.
- **A backlog makes each request dearer,** so the state lasts:
  - Transactions hold their fast slots for longer. Beyond 384, half of all requests go through the engine instead of past it.
  - A lock that outlives 2,048 later ones enters the index by name, and each demand indexed all young locks. The locks on a hot name take three entries each.
  - The records of an answer have left the cache, and had no prefetch. Nor had witness records, which took 8% of an engine.

## Roofline

The engine is bound by cache misses, with no line above 5% of its samples. On such a VM, a dependent read in 2 GiB took 485 ns, and 302 ns with huge pages. Independent reads took 40 and 20 ns.
A request that passes the engine touches about ten cold lines on its requester, master and witness. So it costs 0.4 µs of memory time if all are prefetched, and 5 µs if none is.
A survivor serves 140,000 such requests a second, and had about 7 µs for each. The background restoration needs about 2 s of an engine in all, which is 5% over 40 s.

## Wrong guesses

- **The background restoration overloads the survivors.** With none at all, a run still had 54,788 refusals, against 48,619 with it.
- **The pacer fails to stretch the rebuild beyond 9 s.** The benchmark's load ended after 7 s, and the rest took 2 s without pacing.
- **The index by name is the whole regression.** With only that changed, three runs of `ticketing` without a fault all had refusals, on a very noisy host.
- **A limit of 128 on the backlog bounds an iteration.** It admits up to 128 transactions for each one, so a saturated engine's iterations only fell from 1,100 to 750 µs in `ticketing`.

## Changes

1. The ring of young locks has 32,768 entries, and a rebuild indexes them once per epoch.
2. A thread whose slots are full gets those of further sessions. The engine needs no change for that. The other option was to transfer the slots of old transactions,
   which does not help once all transactions are slow.
3. A completion queue also counts the operations that wait for the engine as its backlog. So new transactions wait in the application, where they cost nothing.
4. Answers and witness records are prefetched, and the rebuild's phase is updated once per round of operations instead of after each.
5. The backlog of a failover is refused only at an age of 2 s. Without any limit, a cluster that lacks the capacity after a loss would queue without bound.
6. The first holder of a requested resource is prefetched. The search for departed owners' locks, which reads it, took 4% of an engine.
7. The pacer pauses for twice the duration of a slice, which includes its answers. It had counted from a slice's start, so a long slice left almost no pause.

`--duration 4 --fault kill:3@1`, with changes 1 to 5. No survivor's transaction was refused in the runs with one demotion.

| Variant | `national`: longest wait, s | Stall, s | `ticketing`: maximum p99, s | Stall, s |
|---|--:|--:|--:|--:|
| All five, two runs of `national` | 0.80, 1.05 | 11,798; 12,802 | 0.65 | 124,733 |
| Without 2 | 2.42 | 54,815 | 1.10 | 435,126 |
| Without 3 | 10.5, with a second demotion | 159,200 | 1.21 | 292,123 |

Changes 1, 4, 6 and 7 were not timed by themselves.

With the same changes, two runs of `ticketing` without a fault had a p99 of 1.4 and 1.5 ms and no refusal. A pause had a longest wait of 2.5 s, and a leave of 0.7 s, neither with a refusal.

## Runs at bb5dd898

This commit has all seven changes, and other features of 0.5.0 that the runs above lack. No older commit ran beside it. The rows are in the order of execution, and the vCPU wait covers a run and those below it.
No run had a violation, or a refusal of a survivor's transaction after the fault.

| Workload and fault | p99 before, ms | Longest conflict-free wait, ms | Longest wait, s | Stall, s | Aborts | vCPU wait, s |
|---|--:|--:|--:|--:|--:|--:|
| `national`, crash | 4,027–7,516 | 449 | 8.86 | 1,207,825 | 1,269 | 290 |
| `ticketing`, none | 190 in all | | | | 19,721 | |
| `ticketing`, crash | 30–201 | 180 | 0.35 | 937,517 | 8,947 | |
| `national`, pause | 3,221–6,174 | 311 | 8.12 | 1,111,540 | 0 | 145 |
| `national`, crash | 113–436 | 129 | 6.39 | 312,865 | 0 | 117 |
| `ticketing`, none | 137 in all | | | | 13,552 | |
| `ticketing`, crash | 5–26 | 127 | 0.30 | 656,554 | 1,084 | |
| `national`, pause | 9 | 156 | 2.48 | 177,940 | 0 | 24 |
| `national`, two crashes | 8 | 321 | 3.94 | 248,611 | 0 | |
| `national`, crash | 9–21 | 64 | 0.98 | 33,906 | 0 | 30 |
| `ticketing`, none | 86 in all | | | | 7,550 | |
| `ticketing`, crash | 3–88 | 72 | 0.31 | 712,264 | 936 | |
| `national`, leave | 8–15 | 93 | 1.66 | 36,608 | 0 | 52 |

- **The refusals have become waits.** Where the survivors lack the capacity, the stall is far above that of the runs that refused. `ticketing` with a crash had a delay of over 1 s, still
  rising, when its load ended. A longer run would probably reach 2 s, and refuse.
- **`ticketing` without a fault is worse than with changes 1 to 5 alone,** and so is the best crash. The host, changes 6 and 7 and the other features were not separated. Alternating runs on a quiet host are the next step.
- The leave's p99 was 11 to 15 ms for 3 s, and then up to 1.4 s. That was not traced.

## A demoted node waited for the whole rebuild

In the run with a second demotion, 1,141 requests were refused after 8.5 s. The likely cause, which a scripted test shows: the new master grants a demoted node's request before
that node's older lock on the name is restored. The grant then waited for that lock's value, and if it had none, until the node had restored *all* its locks. It now waits only for those on its name.
