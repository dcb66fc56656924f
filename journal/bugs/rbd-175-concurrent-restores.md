# RBD-175: two concurrent restores on Ceph both succeeded

Found by a model-run tester of the operator's tools. The image had the data of only one.

**Cause.** `rbd_rename` returned 0 for both.

**Fix.** The command opens the name afterwards, and compares the image's ID.

**Test.** `ceph/concurrent_rbd_restores_both_succeed.py`, which repeats a race and is therefore manual.
