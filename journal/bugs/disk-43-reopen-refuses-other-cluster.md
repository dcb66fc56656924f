# DISK-43: a process could not join a second cluster with the same ID

**Found by.** An independent model's test of the core.

**Symptom.** After leaving one cluster, `Node::open` refused the image of another, and stored the first one's position in its state file. Deleting the state file did not help.

**Cause.** The fix of [DISK-33](disk-33-rejoin-forgets-disk-state.md) kept the position by `cluster_id` and node ID, for the life of the process.

**Fix.** The position, record and revision in memory belong to one state file. They are dropped if the node has left and that file is missing.

**Test.** `tests/regression/disk/reopen_refuses_other_cluster.py`, also with `--same-file`.
