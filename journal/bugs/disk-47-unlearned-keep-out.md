# DISK-47: a keep-out that no node has read is lost with the image (open)

**Found by.** The analysis of what the fix of DISK-35 leaves.

**Symptom.** All nodes are paused from before `evict --keep-out` until the image is lost. The command succeeds after 2 s, and `restore` forgets it.

**Why no fix is possible.** The disk's host then has the only copy, as of any write since the last backup. The command could fail instead, but it
cannot tell paused nodes from hosts that are off. The runbooks need it in just that case, to let one node start alone on a moved image.

**Test.** `tests/regression/disk/image_loss_forgets_keep_out.py evict --silent` is an expected failure.
