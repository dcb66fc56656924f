# The log area in the image file

## Problem

The [lock log](../docs/reference/lock-log.md) needs a sparse block range of gigabytes beside the user data. Existing images must gain it
without a copy, the disk must still grow, and a 1 MiB image must stay small under `cp`, `scp` and `backup -`, which do not all keep holes.

## Placement

The rejected options were reasoned about, and not built.

| Option | Verdict |
|---|---|
| Before the user data | The conversion moves all data. |
| A second file | A copy, a snapshot or a rollback can then split the data from its locks, and every identity check is needed twice. |
| A hole of the full size after the data | Every plain copy has gigabytes of zeros. |
| After the data, up to the highest written offset | The checkpoint slots are 1 GiB apart, so the same. |
| The data in two extents around the log | No move at a growth, but the log could not grow, and raw tools would misread the data. |
| Slots of 1 MiB, appended at the first write | Chosen. An image without persistent locks has no slot, and its conversion is one metadata update. |

The chunk map does not fit in the metadata, where the record leaves 1 KiB. So each slot names its chunk, and the metadata counts the
slots. Without that count, a truncation at a slot boundary would read as a log with fewer locks.

A new slot is written in full. A hole would make each later append allocate blocks, and so commit the journal or fail on a full file system.
The cost is one write of 1 MiB and three synchronizations for each chunk, once. Slots are never freed: a log that has gone round its ring keeps 256 MiB
in the image and in each backup.

The log's reader treats a zero header as damage, and first asked that the conversion write one. That would have made a start on a full file system fail.
Instead an unwritten chunk reads as its initial content.

## Growth

The slots are copied beyond the new size, the metadata switches, and the originals are overwritten with zeros before they become user data.
Punching a hole is quicker, but NFS 3 lacks it. `previous_offset` lets the next start finish the erasure.

`image_crash_test` wraps the system calls, and opens what a kill or a power loss would leave before each of them, for a conversion, a growth and a new slot.
Its power loss drops all unsynchronized writes, and not arbitrary subsets.

## Not waiting for the user data

`fdatasync` writes all of the file's dirty pages, so a prepare would wait for a bulk load. `O_DSYNC` writes do not share a device flush, and
`sync_file_range` is not durable. `msync` on a mapping of the range is, so the service uses it for the slots, and then for the stamp. That takes two device
flushes. With at most 256 KiB of unflushed user data, it joins the ordinary `fdatasync` instead.

A second stamp among the slots would save one flush. It failed on paper: a log flush can overtake a data flush, and a sequential copy then has
a later count without the data's writes.

The `msync` has its own open file, because Linux reports a writeback error once for each, and the data's flush must still see it.

## A damaged log

A fault test found that one flipped bit in the log stopped every start, that `backup` and `restore` copied it without a word, and that the only remedy lost the
data since the last good backup. All three commands now run the log's own reader. `backup` keeps its output and fails, since refusing would leave the intact user data
without a backup. `--discard-lock-log` sets the slot count to 0, which also covers damaged slot headers and a truncation inside the log. It does not require visible
damage, because the check decodes no record, and a start could fail on one.
