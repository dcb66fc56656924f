# DISK-39: a node used a reverted image beside the writer's state file

**Found by.** A second reading of the argument of [DISK-32](disk-32-rollback-without-witness.md), which fails for nodes on one host.

**Symptom.** A node read old data while the writer was paused, although the writer's state file was in the same directory.

**Cause.** Only a node without a state file read those of the others.

**Fix.** On an unchanged image, a node reads the state files of the silent nodes with loopback addresses. It presents the newest position of this image to the service as an
observer, and waits if the image lacks it. It does not invalidate the image, since the file may be of a clone.

**Test.** `tests/regression/disk/rollback_beside_silent_nodes.py shared-host`. The tests of DISK-32 now hide the writer's file, as separate hosts do.

**Cost.** One more connection to the service if such a file is ahead of the node.

**Since then.** This fix is gone: a start now [awaits the writer](../image-vouching.md), on any host.
