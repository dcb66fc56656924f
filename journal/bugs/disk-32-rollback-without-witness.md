# DISK-32: a rollback goes unnoticed while no node that knows the lost write can be reached (open)

**Found by.** The analysis of what the fixes of [DISK-9](disk-9-rollback-after-write.md) and [DISK-27](disk-27-backup-of-refused-image.md) leave.

**Why no fix is possible.** After the rollback, the disk's host is in a state that it really had. A node that has not learnt of the write, and gets
no answer from those that have, has the same inputs as in a history where they crashed just before the write. There it is the only survivor on the
unchanged image, and must continue, and a backup must succeed.

| Variant | Why the node cannot learn of the write |
|---|---|
| It was stopped or cut off during the write. | The writer may be the only survivor, so it cannot wait for that node. |
| It was a paused member, or needed more than 25 ms. | A longer wait must end with its eviction, which gives the first variant. |
| `backup` can ask only such a node. | It has the same evidence as that node. |

The argument failed for a node that can read the writer's state file, which [DISK-39](disk-39-local-state-file-is-ignored.md) fixes.

When a node that knows the write returns, the image is refused. That fails if the node could not write its state file and has restarted. It also fails
after 64 runs in which the others have made more changes than were lost, since the metadata has a fixed size and the node must be able to rejoin.

**Test.** `tests/regression/disk/rollback_beside_silent_nodes.py absent`, also with `--backup`, is an expected failure.
