# DISK-13: a backup's checksum became user data

**Found by.** An independent model's test of storage leads.

**Symptom.** After `accept-image` on a backup file with a larger `disk.size`, 33 unwritten bytes were not zero.

**Cause.** The file was extended over its trailer.

**Fix.** Each start truncates the file to its recorded size before it grows, and erases the backup's marker.

**Test.** Its cases in `tests/regression`.
