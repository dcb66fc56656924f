# API-109: freeing large disk buffers stalled the node

**Found by** a model-run tester.

**Symptom.** A process died with 2 GiB of reads outstanding. Its node was demoted.

**Cause.** The engine unmapped each buffer at its completion, and the operations completed together.

**Fix.** The job thread unmaps a buffer above 1 MiB, in slices. The first fix did that on the engine's thread, but the kernel frees a dead process's buffer as a whole,
with its last slice.

**Tests.** `tests/regression/api/large_disk_buffers_stall_node.py` and `DiskOperationsTest`.

**Cost.** The analysis of a large deadlock can wait for such a job.
