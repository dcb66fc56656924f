# The lock log: telling a torn tail from damage, and never refusing a release

## Problem

Persistent locks move to the shared storage. That is a plain block range without server logic, because it must later run on Ceph RBD.
Writes are not atomic, and run in any order. Three demands conflict:

1. A power cut tears the unacknowledged tail, and the cluster must start without help.
2. Damage to acknowledged data must stop the start. It must never yield fewer locks.
3. A full log must never refuse a release, since releases are what empties it.

A conventional log ends at the first wrong checksum. It meets 1, and reads any damage in its last batches, or a zeroed region, as a shorter log.

## Torn or damaged

The options were compared by reasoning. Only the last was built.

| Option | Why not |
|---|---|
| Each batch states how far the log was durable | Covers all but the last batches, which are those of the newest prepares. Zeroing everything from some point on erases the evidence too. Kept, for lost writes. |
| A commit mark after each batch | A second durable write doubles the latency. Written lazily, it leaves a window. |
| Two copies in one write | Doubles the bytes. The copies are adjacent, so one zeroed region takes both, and then looks like the end. |
| Two copies far apart | Two writes per batch, and a repair procedure. Damage to both still looks torn. |
| **Every sector is valid by itself** | Chosen. |

Each 512-byte sector has its own checksum and position, and a batch overwrites only sectors that were valid before: fillers in the first lap,
old batches later. A power loss then leaves a mix of *valid* old and *valid* new sectors, and so any invalid sector is damage, zeros included.
The header bounds the valid range, and is itself written when the area is created. It costs 4.7% of the space, and the fillers of one lap for each writer.

It assumes that a sector is written atomically. Where that fails, the start stops with an error, which is the safe direction. A device that
confirms the last batch and keeps the old sectors cannot be told from a power loss by any format. That is an older image, which the positions of
[the image](../docs/reference/disk-format.md#older-and-copied-images) address.

Batches are padded to 4 KiB, so that a write never shares a page or a physical sector with acknowledged data.

## A dropped tail must stay dropped

With four batches in flight, batch 2 can be complete behind a torn batch 1. If the next writer fills the gap with a batch of the same length, batch 2
returns. So a writer first overwrites the rest with fillers. The opposite case needs a flush: a reader can see an unacknowledged release in the page
cache, grant a conflicting lock, and then lose the release in a power cut. The flush comes *before* the reads, because the cache can be lost between a
read and a later flush. Both are planted faults of `log_crash_test.cpp`.

## Checkpoints

- **Inside the ring** was the first design: the table is appended again, in slices, between the batches. Replay is simplest. But each interrupted checkpoint
  uses ring space, so repeated crashes can fill the ring with no way out, and checkpoint bytes delay commits.
- **Two halves** have the same flaw, and need a table of at most a quarter of a half.
- **A reserve for releases** cannot be bounded usefully, because each release may take a whole 4 KiB block.
- **Two separate slots** were chosen. An interrupted checkpoint costs nothing. If the ring is full, records wait in memory, and the next checkpoint includes
  them, so no append needs space. That also commits a record that is larger than the ring.

**A wrong claim:** "no append needs space" held for the ring, but not for the file system below it. On a full one, the 557th end of 600 hung, because the ring could not
grow, and a checkpoint had no space either. Now a ring that cannot grow counts as full, and the keeper admits growth only once both slots have room for the table.
A request waits for that only at the first prepare of a keeper, or if the table outgrows its margin. Allocating the slots with the image was rejected: an upgrade must
start on a full file system, and no fixed size fits every table.

The price is a fuzzy snapshot: records must set or erase blindly, and replay must tolerate a lock before its group.

The log supports several partitions, and the engine uses one. The ring has 256 MiB: with 64 MiB, a table of 2 million locks would be rewritten about once
a second at 20,000 prepares a second, by estimate.

## Numbers

`LockStore` on memory, one core of a shared host with a load average above 30, `-O2`. 2 million locks with 20-byte names, in groups of 10.

| | |
|---|--:|
| Memory per lock | 125 bytes |
| Load, directly after a checkpoint | 1.2 to 1.5 s |
| Load, with 80 MiB of batches behind it | 2.1 to 2.5 s |
| Longest slice of a load, and of a writer | 5.7 ms, 1.7 ms |
| 50,000 prepares and ends, with their checkpoints | 0.8 to 1.2 s |

Half of the load is spent in the two hash indexes. A wrong guess: decoding 32 operations ahead and prefetching their slots would hide those misses. In three
alternating runs it gave 1.1 to 2.4 s against 1.2 to 2.1 s, which is noise, and the time moved to the prefetch instructions. It was dropped.
