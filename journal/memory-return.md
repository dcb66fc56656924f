# Returning memory after a burst

## Problem

The audit's `flat_memory` check failed: long-lived processes grew in steps, from 85 to 128 MiB. The guess was
high-water marks, but a leak was not excluded.

## Where the bytes were

The audit's client ran at peak with a preloaded library that read `/proc/self/smaps` every second, and
counted live heap bytes by call site. In MiB, for a node that stayed a member:

| Part | Before a fault | After a 4-4 partition had healed | Cause |
|---|---|---|---|
| Pools and byte queues | 50 | 69 | It had mastered the other side's shards. Nothing was ever freed. |
| Heap, and large blocks of the C library | 10 | 14 to 18 | The name index, the outbox and the engine's output at their peak, and about 4 of the client's own sessions, which all wait during a fault |
| Program and libraries | 15 | 15 | |

Live heap bytes came back to within 3 MiB after each fault, so there was no sign of a leak.

**The guess was incomplete.** A later run with packet loss showed the largest step on the resolver: several
stalled detection rounds at once, each with its own tables. The peaks of their call sites added up to about
60 MiB of heap. How much of that the C library returns depends on what lies above it.

## Changes

1. **Lowest free index first, and discard free pages.** A pool's free list became a two-level bitmap, so a free
   slot holds no state and any page without a record can be given up with `MADV_DONTNEED`. Indexes, and so lock
   IDs and master handles, keep their meaning; generations never lived in free slots. The name index shrinks
   too. With the outbox on `ByteQueue`, which now frees storage that it has long underused, the same node
   went from 76 to 83 MiB in one partition instead of 98.
2. **Expire a used resource whose shard has moved.** A join moves locked resources only. Hot rows without a
   lock at that moment stayed on the old master for good, each with a third hop, a directory entry and a page at
   the end of the pool. Measured only together with the smaller records: 73 to 79 MiB.
3. **Map large tables by themselves:** detection rounds, the name index, completion queues, long names and
   the node socket's lock records. In the same faults no call site of the library then exceeded 1.1 MiB of heap.

A process with two engines that took and released 400,000 locks keeps 7% of the peak, and all of it with the
timed pass disabled (`engine_memory_test`).

SOAK
## Costs

- One pass stops after 1 MiB. On tables of 0.5 and 5 million names, emptied wholly, by half or all but a random
  1%, its median took 0.1 to 0.3 ms and the longest 0.6 ms. With nothing to do it takes at most 4 µs.
- The bitmap search is 0.3% of the samples in a profile of `rows`, and the library's samples per request
  were the same within 2%. ROWS
- The detector's large cases were slower in one pair of runs and faster in another. Their longest call
  rose from 1.6–2.0 to 3.4–4.1 ms at 20,000 random waits.

## Not built

- **Freeing a chunk as soon as it empties.** A pool that oscillates across a chunk boundary would pay page faults
  on the request path, and one slice of releases could make 1,024 system calls.
- **Unmapping whole chunks.** One surviving record in a thousand would keep two thirds of the chunks, but
  keeps 6% of the pages.
- **Compaction.** Other nodes hold the indexes, so each access would need an indirection.
- **`malloc_trim()`.** It walks the host database's whole heap under the allocator's lock.
