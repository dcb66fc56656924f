# OPS-14: configuration errors exited with 1

**Found** by an independent model's test of the operator tools. A wrong `cluster_id` or a missing fence agent made
systemd restart the node forever. A key file with mode 740 was accepted.

**Cause.** The server treated every failed join as retryable. The mode check ignored the owner's execute bit.

**Fix.** The agents are checked before the join, and a first join to another cluster's disk exits with 2. A rejoin still
exits with 1, since the disk is then the part that is wrong.

**Test.** `tests/regression/operations/wrong_configuration_exit_status.py`.
