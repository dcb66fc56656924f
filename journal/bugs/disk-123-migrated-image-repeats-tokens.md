# DISK-123: `accept-image` of a migrated file repeated fencing tokens

**Found by** a model-run tester.

**Symptom.** After a reset on Ceph, the return to the image file issued lower tokens.

**Cause.** The new epoch came from sequences of the image, which a cluster with voters does not advance.

**Fix.** It also exceeds the epochs of the running nodes and of the host's stamp files. A migrated file needs a node of
the Ceph cluster or `--highest-token`.

**Cost.** That option, if no such node runs.

**Test.** `tests/regression/disk/migrated_image_repeats_tokens.py`, and the other cases of `pytest --bug DISK-123`.
