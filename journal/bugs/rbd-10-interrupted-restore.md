# RBD-10: an interrupted restore on Ceph could not always be repeated

**Found by** a model-run tester of the back ends.

**Symptom.** After a kill between the founding of the voters and the naming of the image, each repetition was refused.

**Cause.** The founding record depends on the running nodes, which exit once the voters have it. So a repetition computed another one.

**Fix.** The record is stored in the pool before the founding. A repetition uses it if a voter has that revision, the backup is the same, and it covers `--highest-token`.

**Cost.** None.

**Test.** `tests/regression/ceph/rbd_interrupted_restore_is_refused.py`.
