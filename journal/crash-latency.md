# Where the time of a crash goes

## Problem

The p99 lock time of [`national`](national-workload.md) over 5 s with a crash was 50 to 135 ms, and with two crashes 554 to 1,250 ms. The targets are 20 and 100 ms.
**Both are missed, and the lease sets both limits.** The work of the rebuild was not the cause of the first.

## Method

    interlock bench --seed 4421 --workload national --round-trip-us 100 --duration 5 --fault kill:5@1

A temporary patch wrote each engine's phases, its iterations and messages per 20 ms, and the longest step of each transaction above 20 ms. *Before* is 0b34e39d. *After* adds the four commits up to cdc8276f.
They ran alternately with 64 million locks, on a quiet VM with 32 vCPUs. Each cell lists three runs in order. The vCPUs waited 14 s for their host in the first round of *before*, and under 2 s in the others.
No run had a violation or a refusal, with 1/16 of the names checked. Profiles and the experiments are from a shared VM, with 16 million locks.

## Phases

Milliseconds after the kill, for the last of the seven survivors, which is also 90% of them. Half of them were at most 1 ms earlier, and at the end of the rebuild 29 to 273 ms.

| Phase | Limit | Before | After | What the survivors do |
|---|--:|--:|--:|---|
| The demotion is installed | 25 | 59, 36, 33 | 35, 35, 36 | They wait for a ping to be due, for its threshold, and for one swap. |
| Requests are resent, and names can be demanded | +0.2 | 64, 39, 37 | 40, 38, 39 | Busy |
| Longest conflict-free wait | +0.3 | 78, 45, 41 | 47, 43, 44 | Busy with the backlog of 35 ms |
| The eviction is installed | | 148, 86, 81 | 82, 77, 94 | They serve, and wait for the connections' reset. |
| The node's locks are released | 259 to 309 | 320, 278, 364 | 339, 278, 308 | They serve, and wait for its lease and for the swaps of its recovery. |
| Every lock is restored | | 5,512; 5,034; 5,036 | 5,069; 4,091; 5,073 | [Paced](rebuild-pacing.md). The load ends at 4,000, and the pacing with it. |
| Locks restored per survivor and second under load, of 1.1 million | | 24,000; 30,000; 30,000 | 162,000; 258,000; 170,000 | |

The lease of 300 ms, with its allowance for drift, counts from a renewal that was up to 50 ms old.

In the first 700 ms an engine has work in 90 to 98% of its time, against 83 to 94% before. Its samples were 28% messages, 18% operations, 12% output, 14% system calls, 7% clock reads and 7% spinning.
Demands, their restores and the search for departed owners' locks were about 12%. No survivor waits for the disk.

## Which transactions are slow

Percent of the run's transactions that took over 20 ms. The target needs less than 1.

| Start, ms after the kill | Before | After | Their longest step |
|---|--:|--:|---|
| −20 to 50 | 0.67, 0.54, 0.42 | 0.64, 0.43, 0.51 | A name of the dead master, or a page that the dead node caches |
| 50 to 300 | 2.30, 0.91, 0.77 | 1.04, 0.72, 0.86 | A page that it caches in a conflicting mode, or an index page behind such a wait |
| 300 to 700 | 1.94, 0.13, 0.77 | 0.53, 0.06, 0.28 | The hottest train's queue, or none: every step is slow on a saturated node |
| Later, with the rebuild running | 0.08, 0, 0 | 0, 0, 0 | |
| **p99, ms** | **102, 37, 80** | **58, 32, 43** | |

**The ranges overlap, and p99 follows the time of the release, so these runs do not establish a gain.**

**The limit of p99 is 21 to 55 ms.** Until the release, about 16% of the transactions meet a lock of the dead node, directly or through a waiter. With a release at 278 ms, that is 0.9% of the run, and their waits are
uniform up to that time. Another 0.4% wait up to 35 ms for the demotion. Together, 1% wait over 21 ms. With a release at 364 ms, 1% wait over 55 ms. So p99 lies on a steep slope, and no faster rebuild moves it.

## Two crashes

| `--fault kill:2,6@1` | Limit | Before | After |
|---|--:|--:|--:|
| Both nodes' locks are released, ms | 259 to 309 | 311, 295, 346 | 282, 301, 278 |
| p99, ms | 220 | 436, 445, 432 | 352, 371, 388 |
| Longest conflict-free wait, ms | | 361, 338, 370 | 326, 325, 315 |
| Longest wait, ms | | 7,116; 6,881; 515 | 400, 400, 428 |
| Stall, s | | 27,664; 22,010; 19,971 | 13,619; 13,239; 16,278 |

A quarter of the names are [frozen](second-fault.md) until both leases have expired, so about 85% of the transactions wait. Those of the first 60 ms are 1% of the run, which gives the limit.
The six survivors then have 28,000 transactions in progress, and are saturated for about a second.

## Changes

| Change | By itself |
|---|---|
| [No request escapes the scan for departed owners' locks](bugs/request-escapes-urgent-scan.md) | The waits of 7 s above |
| The dispatcher prefetches the records of its next 32 operations, while the node has 128 transactions. | A saturated survivor sent 171,000 instead of 157,000 requests/s. Without saturation, its iterations were 1 to 4% shorter. |
| Witness records are prefetched only for a name without a resource. A resource with one living holder skips the set of updated resources. | They were 1.2% and 1.3% of an engine's samples. The gain was not timed. |
| [The pacing](rebuild-pacing.md) | |

The prefetch was switched every 60 ms within one run, at `--rate 4200000 --regions 64` with a crash. Another run with a demotion had 176,000 against 165,000.
Its cost for other workloads was not measured. It needs 128 transactions, so standalone try-locks pay one comparison per round.

## What failed

- **Shorter rounds (30 µs) and a lower backlog threshold (32),** to keep the transactions in progress within the cache. Two crashes had a p99 of 476, 520 and 667 ms with one or both, and 575, 336 and 390 without.
  The shared VM's noise exceeded any effect. Not committed.
- **I expected the demands to set p99.** They raise p99 from 6 to about 9 ms, which is far below the slope above.
- **I took the first saturated runs for the engine's capacity.** Builds at idle priority had run beside them. Without those, 8 nodes carried 4.2 million requests/s with `--regions 64`.

## What stands in the way

- **The lease.** Only a shorter `lease_period_ms` lowers either limit. A refused connection proves nothing about the node's attached processes, and a firewall refuses too.
- **Detection,** 35 ms. The kernel closes a killed process's sockets only after it has freed its memory. A helper process that shares the memory would reverse that order, but would not help when a machine fails. Not built.
- **TLB misses.** A survivor spends 10 to 17% of its time in the prefetches of its messages, mostly on the prefetch instruction itself. These runs precede the huge pages for large tables.
- **One slow survivor.** In several runs one node stayed saturated for up to 900 ms at about half the others' capacity. In the one profile of it, its send thread was off. The cause was not found.
