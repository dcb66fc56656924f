# The block-file service

All figures are provisional: one 32-core virtual machine, loopback, ext4, with other builds running
(load average 5 to 9). Unless a figure is given for it, a rejected option was reasoned about and not built.

Later decisions are in [image-identity.md](image-identity.md), [lost-writes.md](lost-writes.md) and
[disk-tls.md](disk-tls.md).

## Problem

Data safety rests on the fence alone, and availability on heartbeats that share the disk with data. NBD offers
read, write and flush; a write returns only an error number, and a read carries only an offset and a length.

## Control operations over NBD

The offset of a separate export selects the operation. A failed compare-and-swap is a write that returns `EINVAL`,
followed by a read. A read returns a size and then the value, and the client remembers the size, so a heartbeat
read of a small cluster asks for 512 bytes and not the 32 KiB of 64 full slots.

A refused handshake carries no text of ours. So the plugin accepts another cluster's client with an export of size
0, and puts the cause in the export description.

libnbd reports a refused key and a service that dies in mid-handshake alike, as a failed `gnutls_handshake`. A
refusal stops a node, so one failure must not count as one. The client needs 50 in a row, about 1 s, and tries each
key of its file in turn.

## Writes with an unknown outcome

| Option | Verdict |
|---|---|
| Fail the write when its connection breaks | It can still arrive after its locks are released. |
| Fence the node | One reset connection would cost every lock of the node. |
| The latest connection to arrive supersedes the others | An abandoned handshake that arrives late would supersede the live connection. |
| The client numbers its connections, and the highest supersedes and drains the others | Chosen. |

The test holds a write in a proxy until the client has repeated it and another node has overwritten the byte, and
then delivers it. With the generation check removed, the held write lands and the test fails.

## Silent connections

A fixed timeout cannot tell a partition from a slow `fdatasync`, and repeating a flush that always exceeds the
timeout never ends. A doubling timeout ends, but then reconnects late after a long partition, when a node that lags
the others by 1 s is evicted. The client instead keeps one of nbdkit's 16 workers free, and sends it a no-op at half
the timeout. The timeout is then fixed, and measures only the network and the process.

## Durable writes

With NBD's FUA flag each waiting write occupies a worker, so at most 16 per node share an `fdatasync`, and reads
wait behind them. The client sends plain writes and then one flush for all of them, which costs one more round
trip. The service shares `fdatasync` between nodes.

A reconnection between a write and its flush may hide a power loss. A durable write is simply repeated. A plain write
has completed, and its locks may be gone, so it cannot be. Failing the flush after every restart of the service would
be safe, but a killed process loses nothing. The service therefore reports a hash of the boot ID and the mount ID, and
flushes fail only when that changed with writes unflushed. They then fail for good: if only the first failed, a second
thread's flush would report its lost write as durable.

## Metadata

Two alternating slots need one write per update, but damage to the newer slot would silently undo an acknowledged
fence. Each update writes both copies in turn. They use `O_DSYNC` and not `fdatasync`, which would make a fence wait
for all dirty user data.

## Measurements

| Operation, one at a time | p50 | p99 |
|---|---|---|
| Heartbeat write | 322 µs | 659 µs |
| 4 KiB read | 317 µs | 631 µs |
| Durable write | 1,065 µs | 2,958 µs |
| Fence | 922 µs | 4,186 µs |
| Connection, TLS handshake and heartbeat | 3.8 ms | 5.8 ms |
| Kill, restart of the service and heartbeat | 36 ms | 41 ms (10 samples) |
| Heartbeat write, during 9,200 durable 4 KiB writes/s | 471 µs | 1,930 µs |
| Fence, during the same load | 1,482 µs | 4,972 µs |

A heartbeat write and read every 50 ms cost, per node, 0.83% of a core in the client and 0.77% in the service with 8
nodes, and 0.60% and 0.75% with 64. The top of the profile is thread wake-ups: an nbdkit worker that reads a request
wakes the next worker. GnuTLS negotiates ChaCha20 and not AES-GCM, which took 7% of the samples.

Power loss was checked once on ext4 on a loop device, by copying the backing file while it was mounted and restarting
on the copy. The flushed write, the durable write, the record and the fence were there; an unflushed write was not, and
its client's next flush failed. On the same file system, once full, a 300,000-byte write failed and left its range
unchanged, while a 60,000-byte swap, a fence and a restart succeeded.

## Local ports

Probing for a free port and closing it leaves the port to any other cluster until the node binds it, and again while
the node is down. A socket that is bound with `SO_REUSEADDR` and never listens keeps other clusters' probes out,
lets the node listen, and still refuses connections while the node is down, which failure detection needs.

## Starting a local cluster

The first `interlock cluster` started every node at once. That took 0.34 s for 8 nodes, but 74 s for 64, which
passed through 389 epochs instead of 64: every join makes every member rebuild, the host saturated, and members
were evicted and rejoined. Starting each node after the previous rebuild takes 0.36 s and 9.9 s, in 64 epochs. Both
runs shared the host with other work (load average 45 to 66 afterwards).

With real nodes, a 3 s pause of the service and a kill with a 3 s outage changed no epoch, at 8 and at 64 nodes. An
idle node of 8 cost 1.2 to 1.3% of a core, plus 0.3 to 0.4% in the service. One of 64 cost 2.6 to 3.1%, plus 0.4 to 0.5%.

## The service died with its shell

The first run on separate machines never formed a cluster. `interlock disk &` ended as soon as the shell
that started it did: nbdkit 1.32 calls `prctl(PR_SET_PDEATHSIG, SIGTERM)` even without
`--exit-with-parent`, as `strace` showed. Every local test had kept the parent alive. The plugin now
restores the setting that the process had before, and a test starts the service from a shell that exits.
