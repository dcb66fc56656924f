# DISK-35: a confirmed keep-out was lost with the image

**Found by.** A lead of an independent model's review of the disk fixes.

**Symptom.** The image was lost just after `evict --keep-out` had returned. After `restore` the node was no longer kept out, although all nodes had kept
running. `admit` and `drain --no-wait` were lost in the same way.

**Cause.** `restore` takes these settings from the running nodes. The commands returned once the disk had the record, which the nodes read about 100 ms later.

**Fix.** `evict` of a kept-out node, `admit`, `drain` and `undrain` return once some node has the record, and so has each member that answers within 250 ms.
They stop asking after 2 s, since they must also work while every node is down. A lost plain eviction or `confirm-fence` is harmless: `restore` evicts and fences every node again.

**Test.** `tests/regression/disk/image_loss_forgets_keep_out.py`.

**Cost.** About 0.1 s for each command, 0.25 s more beside a silent node, and 2 s if all running nodes are silent or cannot read the disk.
