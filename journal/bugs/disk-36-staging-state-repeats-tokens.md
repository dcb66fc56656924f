# DISK-36: a staging cluster's state files let `restore` repeat fencing tokens

**Found by.** A lead from the fix of [DISK-30](disk-30-restore-over-staging.md).

**Symptom.** On the host of an earlier drill, `restore` did not ask for `--highest-token` although no node answered. The next token was lower than one that production had issued.

**Cause.** Any state file with the right name and `cluster_id` counted as the node's, or the service's, knowledge of the tokens.

**Fix.** A node's file counts only if its address is on this host. Any file counts only if its image is the accepted one or a running node's, or is linked to one of them by replacements in place.

**Test.** `tests/regression/disk/staging_state_repeats_tokens.py`, also with `--remote` and `--service-file`. One test of `test_disk_images.py` restored over an empty replacement
with half of the nodes' files lost, and relied on that image's `disk.state`, which is this bug. It now expects the refusal, and then passes the token.

**Cost.** With stopped nodes, the token is also needed for an image that predates a move, or a restore whose image is gone. Their state files then look like a drill's.

A node that is started on a drill's state file is [DISK-48](disk-48-node-on-staging-state.md).

**Mistake.** The first fix trusted every file for an empty image, which has no history to compare. An independent model's review found that (`--format`).
Each acceptance adds 10,000 to the sequence, so only files below that, which no drill can leave, now count there.
So a stopped cluster that was accepted before needs the token for `--format`, and the test of its interruptions now passes it.
