# RBD-4: a backup on Ceph omitted the data beyond its own `disk.size`

**Found by** a model-run tester of the back ends.

**Symptom.** After the disk had grown, a host with the earlier size wrote a backup that lacked confirmed writes.

**Cause.** The size came from that host's configuration.

**Fix.** The size comes from the snapshot: the backup extends to the last byte that is not zero, and `restore` refuses a smaller `disk.size`.
A size in the image's metadata was considered. Nodes of 0.5.0 would not raise it, and two nodes could race to set it, so the data would have to be searched anyway.
`local` has its size in its header, and the disk service in its metadata.

**Cost.** One request for each object of the image beyond `disk.size`.

**Test.** `rbd_backup_truncates_grown_disk.py` and `rbd_backup_omits_grown_data.py` in `tests/regression/ceph`.
