# Huge pages for large tables

## Problem

With 8 million locks per node, `national` spent 9% of its engine's samples in the prefetch pass of the messages, and about 30% in all lock code. Most of those 9% followed a
prefetch instruction: the processor waits there for the page walk, which a VM makes in two dimensions. A dependent read in 1 GiB took 452 and 478 ns in ordinary pages, and 259
and 255 ns in huge ones. That ratio is the limit of the gain for each miss. Independent reads took 13 to 25 and 12 ns, but a packet has only about five messages to overlap.

[An earlier attempt](failover-cost.md) was dropped because the engine took the faults. On this VM, which returns free memory to its host, the fault of a huge page takes
4.6 to 6 ms, and up to 8.7. It took 0.08 ms where the host still had the memory. Ordinary pages take 0.8 to 1 ms for each 2 MiB, in steps of 64 KiB.

## Options

| Option | Verdict |
|---|---|
| The engine faults huge pages | Rejected: it stalls for milliseconds. |
| A thread collapses full ranges with `MADV_COLLAPSE` | Rejected: 3.3 ms per page and up to 14, during which an access to that range waits. |
| `khugepaged` | Not built. By default it scans 16 MiB in 10 s, and it refills discarded pages. |
| The job thread faults four pages in advance, and the engine takes ordinary pages while none is ready | Chosen |

- Each table divides its own pages, so long-lived chunks of a pool share none with an index's segments, which each growth replaces.
- A block is freed or discarded as before, which splits its page. There is no arena, reference count or compaction.
- The last block of a page owns the page's end, since unmapping that alone would split the page.
- After its fault a page gets `MADV_NOHUGEPAGE`. It stays huge, but no later fault in it can be a huge one, and `khugepaged` leaves it alone.
- The job touches the page. `MADV_POPULATE_WRITE` would hold the process's mapping lock for those milliseconds. Before Linux 6.4 a fault holds it too; that was not measured.

## Results

A lookup by name in a table of 8 million records, where each depends on the previous one, in five alternating series: 742 to 791 ns in ordinary pages, and **450 to 501 ns** in huge ones.

    interlock bench --workload national --round-trip-us 100 --nodes 2 --rate 200000 --sessions 20000 --resources 16000000 --duration 6 --seed S

Six such clusters ran at once, on four cores each of an otherwise idle host. The time is that of the engines' samples in the session and lock code, without the transport, the loop
and the kernel. The new build also has the changes of [the try-lock regression](try-lock-regression.md). No run had a violation.

| Seeds 11, 12 and 13 | 4bbb0d16 | With both |
|---|---|---|
| Lock code per request, µs | 2.66, 2.13, 3.25 | 1.71, 1.84, 1.99 |
| Median lock time, ms | 1.50, 1.29, 1.41 | 1.16, 1.23, 1.26 |
| p99 lock time, ms | 6.3, 5.4, 5.9 | 4.8, 5.1, 5.2 |
| Bytes per lock | 224, 222, 223 | 225, 224, 225 |

**The share of the huge pages in that gain is not established.** Both comparisons of them alone ran beside compilers on every core:

- In builds without link-time optimization, the lock code took 2.39, 2.05 and 2.37 µs without them, and 2.14, 2.29 and 2.30 with them.
- With one binary and `PR_SET_THP_DISABLE`, eight clusters got a third to two thirds of their cores. All were overloaded, but **the four with huge pages more so**: a median lock time
  of 5 to 214 ms, against 2 to 14, and aborts in two of them against one. They ran on other cores, so the cause is unknown. The job thread's faults are the suspect.

## Costs

- The job thread needs about 3.5 s of CPU to load 8 million locks on this VM. With four cores for two nodes, the load took about a tenth longer.
- That thread is idle in a steady state, but **it runs during a rebuild, whose latency was not compared.** If it harms that, remove the `HugePageReserve` while the engine is failing over.
  A deadlock analysis may wait behind four faults.
- 1 to 3 bytes per lock: the ends of the pages. The reserve of 8 MiB, and a table's partly used page, are freed after 3 to 6 s without growth.
- The kernel reuses the freed part of a split page only once all of it is free, or under memory pressure. The resident size falls at once.
- A table that needs less than one block in 3 to 6 s finds the reserve empty, and stays in ordinary pages.

## What stands in the way

The remaining profile is flat: no instruction has 3% of the library's samples. The largest are the first read of a resource, and of its first holder. A request on the master's own node
is a batch of one message, so no other miss overlaps those. The client's tables of handles, and the bitmaps of the pools, are still in ordinary pages.

The lock code takes under 2 µs of the 6 µs that a saturated engine [had for each request](where-the-time-goes.md) on 16 machines, so it cannot by itself raise 2.6 million requests/s to 4.
