# Memory layout

[200 bytes per lock](bytes-per-lock.md) has superseded the record sizes of this entry.

## Problem

The target is 350 bytes per held lock over all roles, with no allocation per request and no step that
stalls the engine. On the test machine a load that misses the 1 MiB L2 cache takes 60 to 200 ns.

## Layout

- Records live in pools of 1,024-record chunks and refer to each other by 32-bit index. Growth copies
  nothing. A resource has one list head of 4 bytes per mode, which replaces both the per-mode counts and
  a list of holders.
- Queues, requests and value blocks are separate records that exist only while they are needed.
- A lock ID and a master's handle are pool indexes, so only a new request searches a hash table.
- Names of up to 22 bytes are stored in the record. Longer ones take a slot in a pool of their size class.
- The name index is 128 hash sets, so that one insertion rehashes at most 1/128 of it.
- Expiry, rebuild scans and commits of more than 1,024 locks run in slices.

[memory-return.md](memory-return.md) explains how memory goes back to the kernel.

## The aim of 256 bytes: missed

One node of `ticketing`, from `/proc/PID/smaps` and the record sizes, in bytes per held lock (one run each):

| Part | Before | After |
|---|---|---|
| Requester's lock | 96 | 88 |
| Master's lock | 32 | 32 |
| Resource | 72 | 64 |
| Name index | 19 | 19 |
| Program and library pages, which every process counts although the host has them once | 68 | 68 |
| The rest, by subtraction: idle resources, delegations, buffers, stacks, TLS | 22 | 24 |
| `bytes_per_lock` | 309 | 295 |

The gain came from a name type without alignment, bit-fields, and a union of two members that are never
valid together. A resource now fills exactly one cache line. Without the shared pages the figure is 227,
but the benchmark defines it by resident size, and they count.

Not built, because even together they reach only about 270: three holder lists instead of six (12 bytes; an
adoption holds incompatible modes at once, so the grant rule would need a second path), and rarely used
members of a lock in a side record (about 16). Shorter inline names would suit only this workload. Dropping
the library pages from the process would lower the figure and free nothing.

## Long names

The `order-entry` trace has names of 60 to 200 bytes, which cost two heap blocks per lock. **Wrong guess:
that this slows requests.** The p99 lock time of three interleaved runs was 7.8, 6.3 and 5.1 ms with the
heap and 6.4, 5.4 and 5.9 ms with pools: no difference. The pools stayed because they return the memory of
a burst. They exposed that `Assign` and `Register` messages never had their name's size checked.

## Tried: prefetching

In a profile of `rows`, the two lookups by name (at the master, and at the requester to see whether it is
the master) were the top symbols, with 8% of all samples. Commit 07f09dc replaced Boost's hash set with a
linear-probing table, prefetched slots and records for 32 messages at a time and for expiry, and put a
counting filter before the requester's lookup.

| `rows`, 4,096 sessions, million requests/s | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Boost's hash set | 2.62 | 2.55 | 2.17 |
| Prefetching | 2.64 | 2.54 | 2.35 |

**Wrong guess: that those misses bound the rate.** The difference is within the noise. The rest of the
profile is flat, and over a third of it is the kernel's work per packet. The hand-written table was removed
again. The filter stayed, since it is a few lines and removes a lookup.

The route cache was cut from 512 KiB to 64 KiB to stay in the L2 cache. That was not measured by itself.

## Not built: huge pages

A pointer chase over 64 MiB took 137 ns with huge pages and 175 ns without. That is a fifth of a cost that
the experiment above showed not to matter, and a huge-page fault can stall for compaction. Much larger tables [now use them](huge-pages.md).

## The records of 0.2.0

| Record | Where | Bytes |
|---|---|---|
| Lock | requester | 96 |
| Lock | master | 32 |
| Resource, and its entry in the name index | master | 64, and 10 to 21 |
| Lock above NL whose node is its master, and its index entry | witness | 28, and 10 to 21 |
| Lock of a transaction with over 32 locks, in the name index | requester | 10 to 21 |
| Name of more than 22 bytes | both | its size, rounded up by at most a half |

Pools hand out the lowest free index, so a burst leaves their end empty again. The engine returns unused pages to the kernel at
10 to 20 MiB/s. Records never move, since other nodes hold their indexes, so a lock that outlives its burst keeps its page.
The library never trims its host's heap.
