# RBD-13: each attempt to rejoin during a stall leaked a Ceph client

**Found by** a model-run tester of the back ends.

**Symptom.** 14 threads and 15 descriptors for each attempt, until the OSDs answered.

**Cause.** An attempt that timed out left its client blocked in `rbd_open`, and the next created another.

**Fix.** An attempt first waits for the end of such a client of the same image.

**Cost.** None.

**Test.** `tests/regression/ceph/rbd_stall_leaks_ceph_clients.py`.
