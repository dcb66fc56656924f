# DISK-47: a keep-out that no node had read was reported as stored, and lost with the image

**Found by.** The analysis of what the fix of DISK-35 leaves.

**Symptom.** All nodes were paused from before `evict --keep-out` until the image was lost. The command succeeded after 2 s, and `restore` forgot it.

**The wrong argument.** This note said that the command cannot fail, since the runbooks need it to let one node start alone. That node can run and wait meanwhile.

**Fix.** `evict --keep-out`, `admit`, `drain` and `undrain` say that the change is not safely stored unless a node has read it, and then exit with 1 if one may be running. A [waiting node](../image-vouching.md) reads it too, and gives it to `restore`.

**Test.** `tests/regression/operations/image_loss_forgets_keep_out.py evict --silent`, and `tests/test_disk_vouching.py`.

**Cost.** If every node's host is off, these commands exit with 1 although the change is in effect.
