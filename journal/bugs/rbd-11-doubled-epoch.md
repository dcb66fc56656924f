# RBD-11: each backup and restore on Ceph doubled the epoch

**Found by** a model-run tester of the back ends.

**Symptom.** The 30th restore was refused.

**Cause.** The backup gave the epoch as its count of updates, and a restore allows two epochs for each update.

**Fix.** The count is half the epoch, rounded up.

**Cost.** None.

**Test.** `tests/regression/ceph/rbd_restore_doubles_epoch.py`.
