# DISK-27: `backup` saved an image that the nodes refuse

**Found by.** An independent model's test of the operator's tools.

**Symptom.** After the service lost its volume and one node joined, or after a revert to before a `restore`, the backup lacked a confirmed write.

**Cause.** The service ignored a backup's position of another image, since it may be a staging cluster's. The backup also presented only its host's newest position.

**Fix.** The service remembers the images whose nodes it has refused in this run, and refuses a backup that presents one. The backup presents each image that its host's
state files record.

**Test.** `tests/bugs/disk/backup_of_refused_image.py`, also with `--reverted`.

**What remains.** The backup succeeds on a host without such a state file, or if no such node has connected since the service started. Refusing every backup after
one refused node would let a misconfigured staging node stop production's backups.
