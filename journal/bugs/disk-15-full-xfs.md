# DISK-15: restarts and overwrites failed on a full XFS

**Found by.** Independent models' tests of the disk and of storage leads.

**Symptom.** A node could not create its socket, and after a restart of the service, overwrites failed.

**Cause.** XFS reserves blocks for each new inode and each `fallocate`, even if it then needs none.

**Fix.** On XFS a node keeps 2 MiB beside its socket, and frees them if `bind` fails. After a failed `fallocate`, the
write proceeds if the extent map shows the range as allocated.

**Test.** Its cases in `tests/regression`.

**Cost.** One more file. Another program that fills the file system at that moment can take the freed space first.
