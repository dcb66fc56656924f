# DISK-190: `reset-voters` without the storage took an outdated node's permissions

**Found by** a model-run tester of the operator's tools. 0.5.0 has it.

**Symptom.** A node was paused and evicted, and a user was removed. That node alone answered a reset on a host without the storage, and the user could lock again.

**Cause.** If the stamps could not be read, the command took any answering node's record as the newest. The joiners compare only the version and the names of the lockspaces.

**Fix.** The command refuses, unless it is given `--accept-lost-settings`. Accepting the answers of all configured nodes was rejected, since a command can change the settings while none of them runs.

**Cost.** A reset must run on a host that can read the storage, as the manual's procedure does.

**Test.** `tests/regression/disk/reset_without_storage_trusts_outdated_node.py`.
