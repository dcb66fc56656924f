# API-109: freeing large disk buffers stalled the node

**Found by** a model-run tester.

**Symptom.** A process died with 2 GiB of reads outstanding. Its node was demoted.

**Cause.** The engine unmapped each buffer at its completion, and the operations completed together.

**Fix.** A buffer above 1 MiB goes to the `DeferredUnmapper`. The kernel still frees a dead process's buffer as a whole,
with its last slice.

**Test.** `tests/regression/api/large_disk_buffers_stall_node.py`.

**Cost.** None.
