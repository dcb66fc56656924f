# DISK-36: a staging cluster's state files let `restore` repeat fencing tokens

**Found by.** A lead from the fix of [DISK-30](bug-disk-30-restore-over-staging.md).

**Symptom.** On the host of an earlier drill, `restore` did not ask for `--highest-token` although no node answered. The next token was lower than one that production had issued.

**Cause.** Any state file with the right name and `cluster_id` counted as the node's, or the service's, knowledge of the tokens.

**Fix.** A node's file counts only if its address is on this host. Any file counts only if its image is the accepted one or a running node's, or is linked to one of them by replacements in place.

**Test.** `tests/bugs/operator/staging_state_repeats_tokens.py`, also with `--remote` and `--service-file`. One test of `test_disk_images.py` restored over an empty replacement
with half of the nodes' files lost, and now passes the token.

**Cost.** With stopped nodes, the token is also needed for an image that predates a move, or a restore whose image is gone. Their state files then look like a drill's.

**Limit.** A node that is started on a drill's state file reports it as its own, so the manual says to delete those files. An independent model's review showed the same for
`accept-image --format` while all nodes are local and stopped. Its inputs are then exactly those of the drill's own cluster after the loss of its image, which needs no token.
