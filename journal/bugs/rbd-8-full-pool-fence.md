# RBD-8: on a full pool, a new node blocked every later recovery

**Found by** a model-run tester of the back ends.

**Symptom.** The node could not register, its fence failed for ever, and no later departure finished.

**Cause.** Both create or extend the node's registry object, which a full pool refuses.

**Fix.** Those writes have `LIBRADOS_OPERATION_FULL_FORCE`. Unlike objects that `format` creates in advance, that also covers existing images.
A new image has its stamps allocated, so a node can join while the pool is full.

**Cost.** A full pool can grow by 64 objects of about 100 bytes.

**Test.** `tests/regression/ceph/rbd_full_pool_blocks_recovery.py`.
