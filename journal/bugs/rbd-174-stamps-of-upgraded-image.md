# RBD-174: on a full pool, a new node blocked the joins of an image of 0.5.0

Found by a model-run tester of the operator's tools. It remained of [RBD-8](rbd-8-full-pool-fence.md).

**Cause.** Only a new image had its stamps allocated. In an older one, the first stamp of a higher node ID extends the object, which a full pool refuses.

**Fix.** Each writer extends the object when it registers, by a compare-and-write of zeros that cannot replace a stamp. librbd cannot force a single write on a full pool.

**Cost.** One more write in each join. A pool that is already full when its first node is upgraded keeps the bug until a node joins while it has room.

**Test.** `ceph/upgraded_rbd_image_lacks_stamp_slots.py`.
