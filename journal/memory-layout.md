# Memory layout

## Problem

The target is 350 bytes per held lock over all roles, with no allocation per request and no step that
stalls the engine. On the test machine a load that misses the 1 MiB L2 cache takes 60 to 200 ns.

## Layout

- Records live in pools of 1,024-record chunks and refer to each other by 32-bit index. Growth copies
  nothing. A resource has one list head of 4 bytes per mode, which replaces both the per-mode counts and
  a list of holders.
- Queues, requests and value blocks are separate records that exist only while they are needed.
- A lock ID and a master's handle are pool indexes, so only a new request searches a hash table.
- Names of up to 22 bytes are stored in the record. Longer ones cost an allocation.
- The name index is 256 hash sets, so that one insertion rehashes at most 1/256 of it.
- Expiry, rebuild scans and commits of more than 1,024 locks run in slices.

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
the experiment above showed not to matter, and a huge-page fault can stall for compaction.
