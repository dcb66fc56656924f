# Lasting invalidation

[One rule for value blocks](value-rule.md) has replaced this design.

## Problem

A client closed its connection between two disk writes under EX. The release invalidated the value block, but nobody else had
a lock, so the resource became idle and its value empty. The next holder read a valid value beside half-written data. The same
signal was lost when the idle resource expired, moved to another node, or ended with its master, and when the fenced writer was
the master.

## Options

Only the last was built.

1. **Every new resource starts invalid.** Correct and free, but programs that follow the manual expect an empty value on a new
   name, and would run their repair on almost every lock.
2. **Keep the resource until the next write.** Unbounded: names such as `tx/ID` are never written again. It also ends with its master.
3. **A Bloom filter per master.** Bounded, but a write cannot remove an entry, and it too ends with its master.
4. **Marks that every member keeps (chosen).** A mark is a name hash and a unique ID, broadcast at the invalidation and removed by
   the next write. Invalidations are rare, so a request only tests that the table is empty. With the ID, a delayed removal from an
   earlier master cannot erase a later master's mark. At 64 marks a shard is marked as a whole, which bounds the table at about 4 MiB.

## Details

- A value that is invalid only because its master ended gets no mark. Otherwise one crash would mark 250,000 names.
- A release in flight to a master that fails would lose its invalidation. So an invalidating release is always acknowledged, and
  the requester sets the mark itself if no master will. The simulator found a second case after 11,000 seeds: the release crosses
  an `Unbind` during a join, and the old master acknowledges a lock that it no longer has.
- The witness's bounds say which names a fenced master was writing. Assigned names are marked from their directory entries. Nobody
  knows the names of its `@N/` shard, or of any shard after a double failure, so those shards are marked as a whole.
- With marks ignored, seed 11 and five tests of `takeover_test.cpp` fail.

## What it gives up

A marked shard stays marked until the whole cluster stops gracefully, and such a stop also forgets the marks of single names.
Keeping them would need lock state on the disk.
