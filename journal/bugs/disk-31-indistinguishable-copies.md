# DISK-31: two EX holders on copies that cannot be told from the only image (open)

**Found by.** The analysis of what the fix of [DISK-8](disk-8-two-copies.md) leaves.

**Why no fix is possible.** A node decides from its configuration, its state file, the image that it reaches and the answers of other nodes. One
survivor on the unchanged image must continue. For each variant there is a history with one image in which the node has the same four inputs, and is
that survivor. So it must continue in both, and the other side, which it cannot reach, grants the same lock.

| Variant | The history with one image |
|---|---|
| `kept-out`: a node that an operator kept out of a copy starts on the original. | Nobody made the copy, and the other nodes have crashed. The copy's commands change neither the original nor the node's host, which may both have been unreachable. A reverted state file gives the same inputs. |
| `exact-clone`: a clone has the same inode, birth time, host name, path and address. | The original has restarted, and the other nodes have crashed. A clone of a virtual machine repeats every byte that the service can read. |
| `unlisted`: the configurations omit each other. | The operator has removed the other nodes for good, or runs a staging cluster. Either must start. No process has the other side's addresses. |

A second reading found two cases with other inputs, which [DISK-38](disk-38-known-copy-is-ignored.md) fixes. The machine ID would tell some clones of a volume from
the original. But a volume that moves to another machine under the same host name has the same inputs, and is an unchanged image.

A majority of the configured nodes would exclude the first two, but would break the promise that one node carries on.

**Test.** These cases of `tests/regression/disk/unreachable_copy.py` are expected failures.
