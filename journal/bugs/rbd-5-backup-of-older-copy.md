# RBD-5: a backup on Ceph succeeded on an image that the nodes refuse

**Found by** a model-run tester of the back ends.

**Symptom.** After a rollback, or with a copy under the image's name, `backup` exited with 0 and lacked a confirmed write.

**Cause.** It compared no stamps.

**Fix.** It runs `verify_freshness`, as a node does, twice: on the image before it fences anyone, and on the snapshot.

**Cost.** A few requests to the voters.

**Test.** `rbd_backup_of_refused_image.py` and `rbd_backup_of_rolled_back_image.py` in `tests/regression/ceph`.
