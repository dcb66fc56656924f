# DISK-120: with `local`, an embedded node failed after `chroot`

**Found by** a model-run tester of the back ends.

**Symptom.** It stopped when it became the keeper.

**Cause.** It opened the lock log through `/proc/self/fd` only then.

**Fix.** The store opens one description for each area at its start.

**Cost.** None.

**Test.** `tests/regression/disk/local_node_fails_after_chroot.py`.
