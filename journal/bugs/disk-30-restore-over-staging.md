# DISK-30: `restore` took a staging image's record for the newest

**Found by.** An independent model's test of the operator's tools.

**Symptom.** After a restore on the host of an earlier drill, no fence agent ran, EX was granted beside a running holder, and a kept-out node joined.

**Cause.** Revisions and sequences were compared across unrelated images, and each acceptance adds 10,000 to both.

**Fix.** A stored record competes with that of the running nodes only if its image is theirs, or has replaced it in place. The previous image is
current only if that holds for `disk.state` and for every node's position, and if no node runs, for the backup, since a drill also leaves state files. If no node has a record,
and neither image is known to be the later one, the keep-outs of both apply.

**Test.** `tests/regression/disk/restore_over_staging_image.py`, also with `--in-place`. `restore_over_empty_replacement.py` has the same mistake
with an empty image that the service has formatted.

**Cost.** If one node's position is of another image, every node counts as a crashed member. The same holds if no node runs and the backup
predates a move. A keep-out of that backup then returns, until `interlock admit`.
