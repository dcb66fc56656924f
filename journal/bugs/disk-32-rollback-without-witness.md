# DISK-32: a rollback went unnoticed while no node that knew the lost write could be reached

**Found by.** The analysis of what the fixes of [DISK-9](disk-9-rollback-after-write.md) and [DISK-27](disk-27-backup-of-refused-image.md) leave.

**The wrong argument.** This note said that no fix is possible: a node that has not learnt of the write has the same inputs as the only survivor of a crash just before
the write. That holds only for a member that saw the service end.

| Variant | [Fix](../image-vouching.md) |
|---|---|
| The node was stopped during the write. | A start awaits every node. |
| It was paused, or its packets were dropped. | After such a gap, it awaits the members of its last record. |
| `backup` can ask only such a node. | It needs a member with a lease, or every node. |
| A firewall rejected all its connections. | None: the limit DISK-61. |

When a node that knows the write returns, the image is refused. That fails if the node could not write its state file and has restarted. It also fails
after 64 runs in which the others have made more changes than were lost, since the metadata has a fixed size and the node must be able to rejoin. Both need a wrong confirmation first,
or the loss of every position.

**Test.** `tests/regression/disk/rollback_beside_silent_nodes.py absent`, also with `--backup`, and `tests/test_disk_vouching.py`.
