# DISK-21: `backup` saved an empty replacement image

**Found by.** An independent model's test of the disk service and the operator's tools.

**Symptom.** A service that started without its volume formatted an image, and the backup stored its zeros.

**Cause.** The backup presented no position.

**Fix.** It presents the newest position in its host's node state files, and refuses an image that no node has joined.

**Test.** Its cases in `tests/regression`, and `test_backup_refuses_a_reverted_or_empty_host`.

**Cost.** A new cluster cannot be backed up before its first join.

A review found that the first fix let a staging cluster's state file invalidate the production image. A backup now never
invalidates, and the service ignores its position if that belongs to another image.
