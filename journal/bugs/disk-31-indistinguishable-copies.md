# DISK-31: two EX holders on copies that could not be told from the only image

**Found by.** The analysis of what the fix of [DISK-8](disk-8-two-copies.md) leaves.

**Symptom.** A node that an operator had kept out of a copy started on the original (`kept-out`), or a node started on a clone with the same address, host name and
path (`exact-clone`). The other side was unreachable, and granted the same lock.

**The wrong argument.** This note said that no fix is possible: the node has the same inputs as the only survivor of a crash, which must continue. But a node that
starts is no survivor. The machine ID and a majority were rejected, and the premise was not questioned.

**Fix.** A start [awaits every node](../image-vouching.md) that is not kept out. The third variant, `unlisted`, is two clusters, and is now the limit DISK-60.

**Test.** `tests/regression/disk/unreachable_copy.py`, and `test_node_on_the_original_notices_a_copy_whose_nodes_are_silent`.
