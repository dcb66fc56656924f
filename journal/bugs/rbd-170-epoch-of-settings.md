# RBD-170: `restore` on Ceph did not skip the epoch of a command's settings

A model-run tester named it as a lead. If no node ran between two restores, the second forgot the `--highest-token` of the first.

**Cause.** It took the replaced image's epoch from the nodes' stamps alone, and found only an image that had been written since its creation.

**Fix.** It also takes that of the newest settings slot, as `reset-voters` does. A new image is recorded as the one to replace at once.

**Test.** `ceph/rbd_restore_reuses_epoch_of_settings.py`.
