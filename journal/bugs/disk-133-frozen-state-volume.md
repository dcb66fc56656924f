# DISK-133: on `san`, a frozen state volume evicted a healthy node

**Found by** a model-run tester of the storage fixes.

**Symptom.** The fix of [DISK-116](disk-116-keeper-without-lun.md) caused it, so no release has it.

**Cause.** A probe waited behind the write of the node's own stamp file, and each wait counted as a lost LUN.

**Fix.** Only a failed probe, or one that waits for a transfer on the LUN, counts.

**Cost.** None.

**Test.** `tests/regression/disk/frozen_state_volume_evicts_san_node.py`.
