# DISK-48: a node that was started on a drill's state file let `restore` repeat tokens

**Found by.** The analysis of what the fix of DISK-36 leaves.

**Symptom.** `restore` did not ask for `--highest-token`, and the next token was lower than one that production had issued.

**Cause.** The image of any answering node counted as the cluster's own, although a node without a disk only repeats its state file.

**Fix.** It counts only if that process has read a membership record. Any other answer is judged like a state file.

**Test.** `tests/regression/disk/staging_state_repeats_tokens.py --started`.

**Cost.** Starting the nodes no longer replaces the token if their files and `disk.state` are not related to the backup.
