# DISK-9: a rollback right after a write went unnoticed

**Found by.** An independent model's reproduction of the limits that the manual stated.

**Symptom.** The image and `disk.state` were reverted, and a node read the old bytes.

**Cause.** For up to 50 ms, only the memory of the writer's node had the write's position.

**Fix.** Before a flush is confirmed, its position is durable in the writer's state file, and every other member that answers within 25 ms
has acknowledged it, or else one within 250 ms. Each member keeps a read outstanding for that (`FlushWitnesses`). After a restart of the service,
a node also waits up to 1 s for the running nodes to present their positions.

The first fix asked only two members, and did not synchronize the state file. So the fourth of four members could miss the write, and so could
the writer after a power loss.

**Test.** Its cases in `tests/regression`, and `flush_witnesses_test.cpp`.

**Cost.** Each flush takes one more round trip to the service, one read of each other member, and one `fdatasync` on the writer's host. On one busy
host, the last two raised the median durable write from 1.0 to 1.3 ms with one node, and from 1.3 to 1.7 ms with eight. A member that fails
delays flushes once by 25 ms, or by 250 ms if it is the only other one. The disk protocol is version 3.

[DISK-32](disk-32-rollback-without-witness.md) has what no rule can fix.

## A mistake

The first version put the witness's read at the offset of a flush. The plugin made it wait for as many heartbeats as there had
been flushes, so each durable write took 50 ms. No test of the disk noticed, and a measurement did.
`test_durable_write_waits_for_no_heartbeat_of_another_node` now covers the latency.

A review found one more cost: while the volume of a node's state file hangs, a flush blocked all of that node's disk I/O.
The state file's own thread now writes the position, so reads continue
(`test_hung_state_file_delays_durable_writes_but_no_read`). Flushes still wait, since a timeout would bring back this bug.
