# RBD-6: a write across the end of a shrunk image was confirmed

**Found by** a model-run tester of the back ends.

**Symptom.** Of 4 confirmed bytes, 2 were stored.

**Cause.** librbd clips such a write, and its completion has no length.

**Fix.** A write is confirmed only if the image's size covers it after its completion. The blocking writes of the commands check their length.
The file back ends already treat a short write as an error.

**Cost.** `rbd_get_size` may block, so each write's completion passes through one more thread.

**Test.** `tests/regression/ceph/rbd_confirms_clipped_write.py`.
