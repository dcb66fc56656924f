# DISK-9: a rollback right after a write went unnoticed

**Found by.** An independent model's reproduction of the limits that the manual stated.

**Symptom.** The image and `disk.state` were reverted, and a node read the old bytes.

**Cause.** For up to 50 ms, only the memory of the writer's node had the write's position.

**Fix.** Before a flush is confirmed, its position is in the writer's state file, and a second member has acknowledged
it. Each member keeps a read outstanding for that (`FlushWitnesses`). After a restart of the service, a node also waits
up to 1 s for the running nodes to present their positions.

**Test.** Its cases in `tests/bugs/cases.txt`, and `flush_witnesses_test.cpp`.

**Cost.** One more round trip to the service, and one `pwrite`, for each flush. If the only other member pauses, flushes
wait for 250 ms once. The disk protocol is version 3.

## What remains

If every node that knows the position is silent, as when the writer was the only member, another node sees what the sole
survivor of a crash sees, and continues. The image is refused when such a node returns.
`test_node_notices_a_reverted_host_whose_only_writer_is_silent` is an expected failure. The state file is not synchronized for
each flush, so a simultaneous power loss of the writer's and the witnesses' hosts can lose the position.

## A mistake

The first version put the witness's read at the offset of a flush. The plugin made it wait for as many heartbeats as there had
been flushes, so each durable write took 50 ms. No test of the disk noticed, and a measurement did.
`test_durable_write_waits_for_no_heartbeat_of_another_node` now covers the latency.

A review found one more cost: while the volume of a node's state file hangs, a flush blocked all of that node's disk I/O.
The state file's own thread now writes the position, so reads continue
(`test_hung_state_file_delays_durable_writes_but_no_read`). Flushes still wait, since a timeout would bring back this bug.
