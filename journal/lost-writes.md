# When a flush must fail

`tests/test_disk_flush.py` has the cases, on ext4 over a loop device whose backing store can fill up. Rejected options
were reasoned about and not built.

## Problem

A client fails its flushes if the service's cache ID changes while it has unflushed writes. At abe284a that ID was a
hash of the boot ID and the mount ID, which was wrong in both directions. Linux reports a writeback error once and marks
the pages clean, so after a restart another node's flush succeeded. And systemd starts the service in a new mount
namespace, so every restart changed the mount ID. The old test had used that very effect to simulate a power loss.

## Identifying the page cache

| Option | Verdict |
|---|---|
| The boot ID alone, or with the device number | Misses a failed file system that is mounted again. |
| A write counter in the image, as a canary | Its page can reach the device before the data does. |
| The client reads its unflushed writes back | Another node may have overwritten them, and clean pages hide a loss. |
| The inode number of `/sys/fs/ext4/DEVICE` | Chosen. It was the same in a new namespace, and new after `umount` and `mount`. |

XFS and F2FS have the same kind of directory, but were not tested. Elsewhere the mount ID remains, which errs towards
failure. The cache ID is now random and stored, and is kept if the cache is the same or the last run ended with a flush.
So an orderly reboot fails nothing on any file system.

## Remembering a writeback error

The image and the state file may both be on the device that has just failed. The fact is needed only as long as the
page cache lives, so it is an empty file in `/dev/shm`. The error can also surface in a metadata write, or in the
`fsync` of a start that then fails. Both create the marker too.

Two gaps remain: a SIGKILL during the very `fdatasync` that fails, and another program that synchronizes the image and
consumes the error before the service is killed. A flag that is set during each `fdatasync` would close the first, but
would fail flushes after most crashes under load.
