# 200 bytes per lock, and steps that do not grow

## Problem

`national` took 300 bytes per lock, and the target is 200. A failover that restores names on demand also needs a permanent index of each
node's locks by name, which added 15. Loading 20 million EX locks had demoted healthy nodes, for an unknown reason.

`load_benchmark` was written for both questions. It replaces `epoll_wait()` in its nodes, and takes the engine thread's CPU time between
two calls as the length of a step. So preemption does not count, although the hypervisor's page faults do.

## Where the bytes were

From the record sizes, for a 16-byte name outside a transaction on 8 nodes. The benchmark subtracts its own 16 bytes per cached lock.
[memory-layout.md](memory-layout.md) had counted only the engine; the session layer had since grown to 80 bytes.

| Part | Before | After | How |
|---|--:|--:|---|
| Requester's lock | 96 | 64 | Values and revocable grants in an extension; three unions; a 16-byte inline name |
| Its entry in the index by name | 15 | 8 | 6-byte slots at a load of 72 to 86%, for 8-byte slots at 36 to 72% |
| Master's lock | 32 | 32 | |
| Resource, 0.98 per lock | 63 | 31 | One list head and a mask of modes; a side record for the rest |
| Its entry in the index | 15 | 8 | As above |
| Witness, for 9% of the locks | 4 | 5 | Its record has since gained a shard and links. |
| Engine's binding of the handle | 24 | 20 | An index in place of the lock's ID |
| Client's handle record | 16 | 8 | The owner's generation is written only in a transaction. |
| Client's lock state | 40 | 16 | The flags share a word with the spin lock; three rare fields are on separate pages. |
| Programs, buffers and stacks, at 64 million locks | 3 | 3 | |
| **Sum** | **308** | **195** | |
| More for a lock that was ever converted | 55 to 70 | 0 | The ended conversion is packed into the binding. |

## Measurements

Each is one run on a host that other work saturated, so only sizes and CPU times count. **Request latency was not compared with the old build.**

`national` on 8 nodes at a low rate has 403 bytes per lock with 1 million locks and 218 with 9 million. That is 195 for each further lock and 25 MiB per node,
so **198 at 64 million, by extrapolation**. With a requester's lock of 72 bytes, the same pair gave 404 and 226, or 204 for each further lock.

`load_benchmark`, with EX locks outside transactions. Fewer nodes master more of their own locks, and so have more witness records.

| Build, each with the changes above it | Nodes, million locks | Bytes per lock: loaded, converted | Longest step, ms: load, convert, release | Demotions |
|---|---|--:|--:|--:|
| With the index of locks by name | 4, 24 | 311, 380 | 12, 405, 77 | 0, 6, 0 |
| Buckets of 6-byte slots, deferred unmapping | 4, 24 | 303, 362 | 12, 295, 67 | 0, 2, 0 |
| A resource of 32 bytes | 4, 12 | 278, 346 | 4.3, 169, 39 | 0, 7, 0 |
| Lock state, binding and packed conversions | 4, 24 | 236, 236 | 4.6, 6.3, 32 | 0, 0, 3 |
| The same, at `-O1` | 2, 4 | 256, 256 | | |
| A requester's lock of 64 bytes, at `-O1` | 2, 4 | 224, 224 | 2.2, 1.0, 1.9 | 0, 0, 0 |
| The same in transactions of 500 | 2, 4 | 250, 314 | 2.8, 4.0, 24 | 0, 0, 1 |

**Locks in large transactions miss the target:** by the record sizes, about 225 bytes at 64 million on 8 nodes.

## What made steps long

| Cause | Step | Change |
|---|--:|---|
| The dispatcher kept every lock's latest conversion in one hash table, and rehashed it at once. | 405 ms at 6 million locks per node, and 6 demotions | Records in a pool, which the binding indexes |
| That table was freed at once when it emptied. | 77 ms | The same |
| A round ran 512 operations, and one after a stall 8,192. Each could end a transaction of 1,024 locks. | 2.7 s in a `-O1` build, and a demotion | Each ended lock counts as an operation. |
| `munmap()` of a cleared table | About 0.1 ms per MiB, not measured in a node | The event loop unmaps 1 MiB per step. |
| A leave scanned all locks three times. | Not measured | It scans the revocable grants, and reads a count of write locks. One scan remains on a node with persistent locks. |
| After a low index was freed and reused, the allocator searched one word per 4,096 records. | About 2,000 words per allocation at 8 million | A third level of the bitmap |

**Wrong guess: that the name index made a plain load stall.** Its longest step was 12 ms at 6 million locks per node, with the old index and with the new,
and nobody was demoted on 16 CPUs. The likely cause was the witness's one hash table, which has since been replaced; no profile confirms that.

A page that is read before it is written maps the zero page, and the write then costs a second fault and a TLB shootdown. That was 10% of an engine during
a restoration, where bit-field initializers read new pool records, and 6% of all samples of a load, in the client's tables. Pool chunks and index
segments are now populated by one call, and the client writes a new handle's entries first.

## Releases had no window (NODE-43)

Requests wait for their answers, but releases have none. In the run of 24 million locks, three nodes released faster than the fourth could apply, so its connections
filled, and it answered pings after 32, 204 and 291 ms. Its longest step was probably the merge of input after a stall, which reads 1 MiB; no profile confirms that.
The first three builds did not show it, but each had had demotions in the phase before.

The design that follows: every few thousandth release to a master asks for an acknowledgement, and a requester keeps further releases that nobody awaits in a
list while two are outstanding. [Another one](release-window.md) was built.

## The index of locks by name

Indexing each lock at its creation would cost every short lock a cache miss. A lock waits in a queue of 2,048 instead, and most end there. A search
first indexes the queue, which is amortized constant time. Only one lock per hash is in the main table, since 40,000 locks on one name
would be one probe sequence; the others are in lists.

## Costs

- A name of 17 to 22 bytes no longer fits the records. It takes 24 bytes more on each side, and a further cache line.
- A lock in a transaction takes 8 bytes more for its owner's generation, 8 for the token of a write mode, and 8 if the transaction has over 32 locks.
  Once converted, it takes 64 more. The first two are in arrays whose pages are resident only where such a lock has been. A cache that keeps replacing its
  locks lets short transactions visit every page, so it can reach 8 to 16 bytes more than `national`, whose cache keeps its names.
- A resource with holders in several modes, a queue or a value block takes 32 bytes more, and a lock with a value block 20.
- A table holds at most 2^28 records, and `hold_age` wraps after 46 days instead of 49.

## Not built

| Option | Gain | Why not |
|---|--:|---|
| Tags of 8 bits, with a rehash from the names | 2 bytes | A random read for each entry in each growth, about five times per entry |
| Linear probing at a load of 80% | 0 | 13 probes per miss, and a deletion that shifts entries with unpredictable branches |
| A master's lock of 28 bytes | 4 | It would straddle cache lines, and limit a master to 2^24 waiters. |
| The token of a transaction's lock in the extension | No sparse array | 24 bytes more for each such lock, and an allocation for each EX grant |
| No index entry for NL locks | 2 | A conversion would have to index the lock. |
| Huge pages for the indexes | Up to a tenth of the engine's time in a load, by the samples after its prefetches | 512 segments of changing size would need an arena with compaction. |
