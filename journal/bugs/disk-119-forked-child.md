# DISK-119: with `local`, a crashed node's forked child blocked its fence

**Found by** a model-run tester of the back ends.

**Symptom.** The node's locks stayed for as long as the child lived.

**Cause.** The child had inherited the open file description with the writer's byte-range lock.

**Fix.** A child closes the descriptors that can have locks, including that which claims the file.

**Cost.** None.

**Test.** `tests/regression/disk/forked_child_blocks_local_fence.py`.
