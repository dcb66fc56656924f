# Slow runs without a fault

## Problem

At ten times the brief, one of three runs of 10b1764 had a p99 of 111 ms instead of 1.3, and aborted 19,228 transactions. It had no fault.

    interlock bench --workload ticketing --seed 7919 --names hashed --duration 4 --rate 3000000 --regions 10 --resources 20000000 --sessions 400000

The suspects were a wrong demotion, a table's growth, the compaction of huge pages, and the hypervisor.

## Measurement

Sixteen runs on a 32-vCPU virtual machine that ran nothing else, with the steal time of `/proc/stat` read around each. Each took about 12 s, preload included.

| Steal, s | 10b1764: p99, ms | 56d4db06: p99, ms |
|---|---|---|
| 0.03 to 0.16 | 1.3, 1.3, 1.4, 1.5, 1.6 | 1.2, 1.5, 1.9 |
| 0.9 to 1.7 | | 1.4, 1.8, 2.2 |
| 2.3 to 7.4 | 4.2, 5.8, 68 | 1.8, 1.8 |

No run demoted a node, and `/proc/vmstat` showed no compaction and no fault of a huge page. In the run with 68 ms, the generator's own think steps
overran by up to 16 ms, against 0.5 to 2 ms in the quiet runs. That thread shares nothing with the engine but the CPUs.

## Conclusion

The likely cause is that the hypervisor took vCPUs away. At this rate every engine thread is nearly saturated, so a lost 15 ms leaves a backlog that drains slowly,
and each transaction needs several masters. The aborts are `queue_overload` refusals of that backlog: two of these runs had 18,605 and 19,366, close
to the original 19,228, and both had 3.6 s of steal. Those two refused in the warm-up.

No run with under 2 s of steal exceeded 2.2 ms. Steal alone does not suffice, since it may fall into the preload. The original run's steal was not recorded.
