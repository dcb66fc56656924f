# DISK-3: a service that started during `restore` served the replaced image

**Found by.** An independent model's test of storage leads.

**Symptom.** Writes were confirmed to `disk.img.replaced-*`, and the next start refused the restored image.

**Cause.** The service opened the file and read `disk.state` before it had the lock.

**Fix.** The holder of the lock holds it on the file that the path names: it compares the inode after `flock`, and reads
the state file then. `restore` keeps both files locked until the state file is written.

**Test.** Its cases in `tests/regression`, and `tests/test_disk_interruptions.py`.
