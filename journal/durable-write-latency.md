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
