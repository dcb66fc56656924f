# The latency of a durable write

## Problem

A durable write of 8 KiB took 2,065 µs, against 566 for plain nbdkit without TLS. The target is 1.3 times nbdkit with TLS, in latency and
in IOPS. **It is missed.** Each prepare and each SQLite commit pays this latency.

`tests/disk/durable_write_benchmark.py` alternates nbdkit with clusters of three nodes. All numbers are from three CPUs of a busy virtual machine,
whose disk others used too, so single runs differ by a factor of two or more. The changed builds had `-O1`, and 10b1764 was fully optimized.

## Cause

A preloaded library recorded the system calls of all processes. This is the median write of 10b1764, when nbdkit took 730 µs:

| Step | µs |
|---|--:|
| From the client's `send` to the end of the service's `pwrite`, with two wake-ups of nbdkit's workers | 310 |
| The stamp, and the image's `fdatasync`, which takes about 380 µs with the stamp's page and 320 without | 440 |
| The other members learn the position, and the writer gets its reply | 290 |
| The writer's state file, with a wake-up of its thread and an `fdatasync` of 340 µs | 420 |
| Four wake-ups, to the application and back | 270 |

So the cause is the [detection of rollbacks](bugs/disk-9-rollback-after-write.md), whose three steps ran in sequence, and about ten wake-ups of 50 to 200 µs.
An earlier trial with the state files on tmpfs had shown no gain in bookings, which wrongly suggested that they were free.

## Why two synchronizations remain in sequence

Suppose that the writer stores "position N is on its way" while the image is synchronized, and that both hosts lose power. If the image then lacks N, either
the write was never durable, or it was confirmed and the image was rolled back. The files are identical in both cases. Refusing would stop every start after a power
cut under load, and accepting loses a confirmed write unnoticed. The same holds for telling the witnesses early.

With equal devices the floor is therefore two synchronizations and one round trip, here about 1,000 µs, or 1.4 times nbdkit. A state directory on a device with
a power-safe cache removes the second term.

## Options

| Option | Result |
|---|---|
| The flush replies at once, and a second read waits for the witnesses while the state file is stored | Kept. At depth 1, the p50 of six runs was 1,294 to 2,046 µs (median 1,483), against 1,682 to 2,862 (1,954) before, and 728 to 1,335 (809) for nbdkit. No gain at depth 16. |
| Up to 16 waiting writes of at most 32 KiB share one command | Kept. nbdkit's workers took 40 µs for each command of a connection, and the limit of 15 commands split each burst over two flushes. At depth 16, on ext4 on a loop device in memory, six runs had 4,618 to 6,676 IOPS (median 5,948), against 3,620 to 5,337 (4,593) without it, and 7,318 to 9,400 (8,299) for nbdkit. It costs one copy, and a failed batch is repeated write by write. |
| One or two concurrent flushes for each client, instead of four | No gain: medians of 4,465 and 4,591 IOPS, against 4,878. |
| Confirm before the state file is durable | Not built. It saves 420 µs, and brings back DISK-9 after a power loss. |
| Complete operations on the state file's thread | Not built. It saves one wake-up, about 3%, and gives the operations a second owner. |

The result is about 1.8 times nbdkit in latency (2.4 before), and 1.4 times fewer IOPS at depth 16 (1.8 before).

## The floor, measured

The benchmark's row `nbdkit+state` is a client that does only what the argument above requires: plain nbdkit's write and flush, and then one local `fdatasync`.
Three runs each, on three CPUs of a host with a load of 90, where a synchronization often took a scheduler tick of 4 ms:

| | p50 at depth 1, µs | IOPS at depth 16 | IOPS at depth 16, on a loop device in memory |
|---|--:|--:|--:|
| nbdkit | 3,484 to 3,977 | 10,538 to 10,688 | 8,020 to 10,069 |
| `nbdkit+state` | 5,729 to 6,842 | 6,282 to 6,776 | 5,057 to 7,138 |
| Interlock | 4,442 to 4,932 | 3,778 to 4,682 | 4,940 to 6,740 |

So **no client with this guarantee reaches 1.3 here**: the minimal one has about 1.6 in both. Interlock's 1.3 at depth 1 is an artefact of the ticks. Two other series
had 1.3 to 2.1, and its IOPS were 2.0 to 3.3 times fewer than nbdkit's on the disk. A quiet host has not been measured again.

| Option | Result |
|---|---|
| The state file with `O_DSYNC`, or with `O_DIRECT` too | 162 and 154 µs, against 174. That is 2% of a write, on a device without FUA. Not built. |
| The image without its stamp | 188 µs, against 189 |
| One worker of nbdkit for the write and the flush | A trace shows about 100 µs for the two handoffs, but a write's reply cannot carry the position, so one only moves. Not built. |
| The writer stores the *data* beside the image's flush, and replays it if the image lacks it | The only sound way to one synchronization, since it makes both histories right. It is a second copy of all writes on the nodes' disks, and a flush covers other members' writes too. Not built. |
| Overlapping synchronizations in the service and for the state file | Not built. At depth 16, each covered only 6 writes, and a late write waits for two on each side. This is the likely gap to `nbdkit+state`. |
