# DISK-170: on `local`, a restarted node read bytes that the storage lacked

A model-run tester named it as a lead.

**Symptom.** A durable write failed. After its restart, the node read the new bytes and confirmed further writes. After the next mount, the old bytes were back. The lock log is in the same file.

**Cause.** Linux keeps the page of a failed writeback as a clean one, and reports the error only to descriptions that are open then.

**Fix.** A node drops the file's clean pages after it has opened its descriptions. So it either gets the error, or reads what the storage has. The disk service [does the same](disk-1-lost-writeback-error.md).

**Cost.** Each start or rejoin of a `local` node empties the file's page cache. The kernel keeps a page that another process is using at that instant.

**Test.** `disk/local_node_reads_failed_write.py`.
