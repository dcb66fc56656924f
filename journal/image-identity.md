# Telling the current image from its copies

Rejected options were reasoned about and not built. `tests/test_disk_images.py` has the cases. A node [no longer starts alone](image-vouching.md).

## Problem

At abe284a the only defence was the record's revision, in each node's memory. A missing image was formatted, and
restarted nodes read zeros. A copy that lacked only data had the same revision. Two copies gave two EX holders. A node
on a copy found the original's members in its record, and announced a newer record to them, which stopped them.

## What advances

| Option | Verdict |
|---|---|
| Modification time | `touch`, `chmod` and a power loss change or revert it. |
| A counter in the metadata, for each flush | Two more `O_DSYNC` writes for each flush. |
| A counter for each write | After a power loss it is legitimately lower, so it refuses a good image. |
| A counter for each flush, in a sector that the same `fdatasync` covers | Chosen. |

A counter alone is not enough. While the node that saw flush 100 is paused, the others can take an older copy from 99
to 101. So each start of the service is a run with a new ID, and the image lists where each run ended. The list holds
64 runs, and a start uses two, because the launcher opens the image before nbdkit does. A position from before the list
is compared with the oldest entry, so that a crash loop causes no refusal.

`NBD_CMD_FLUSH` returns no value. A client could count its own flushes, but four are in flight and may complete out of
order. A flush is now a read at a special offset, which returns the position in the same round trip. Heartbeat reads
carry the position too, so idle nodes learn it.

The cost in system calls: a read or write adds `pread` and `fstat`, and a flush also two `pwrite`, one of which adds a
page to the `fdatasync`. Their time was not measured.

## Who remembers

A file beside the image disappears with its volume, and `/etc` is read-only under the systemd unit. So the service's
state file is beside its PID file. By default that is still the image's directory, and a snapshot of the host reverts
both. So each node has a state file too. A thread of its own writes it, since a slow local disk must not delay a renewal.

The service judges, and not the client. If only the one node that saw the last write stopped, the others would evict
it and go on with the older image. The service instead copies that node's position into its state file, and the
ordinary check at the next start keeps the refusal. Only a position with the same image ID does that, so a node of an
accepted copy cannot stop the original.

If the whole host is reverted within 50 ms of a write, only the writer knows of it, and another node could read the
old bytes in the 20 ms before the writer reconnects. So data connections wait for 100 ms after a restart. A writer that
is paused for longer proves the image older only when it resumes.

## Parallel copies

| Evidence | Verdict |
|---|---|
| Device number, `f_fsid` | May change at a reboot. |
| Inode number | Reused at once after a deletion. Used only where there is no birth time. |
| Birth time | Chosen. No copying tool can set it. |
| Host name and path, or address | Either alone would refuse a renamed directory, a new container or a new port. |
| Both together | Chosen for clones of a volume, which keep the birth time. |

A clone with the same host name and path cannot be told from a power loss followed by a new address. Preventing a split
between it and the original would need a quorum of nodes, and one node could then no longer run alone.

The member's join token in the hello would not have separated the copies: the copy's record has the tokens. Accepting
only peers that the receiver has read from its own disk would delay each join by a heartbeat. Two services never have
the same run ID, so the hello carries that. After a restart of the service, new peer connections wait until both ends
have reconnected to it.

## Acceptance and transaction IDs

Acceptance raises the epoch by twice the number of lost updates, plus 20,000, and fences everything below. The guess
was that this keeps transaction IDs unique. A test then restored one backup twice without any state file, and got the
same ID both times. An epoch from the clock does not fit: it has 26 bits. An incarnation's transaction sequence
therefore starts at the wall time in nanoseconds.

## Backup

| Option | Verdict |
|---|---|
| Block writes during the copy | A stall in proportion to the disk's size. |
| `FICLONE` | ext4 lacks it. |
| Copy, then copy the changed blocks until few remain | Never ends under a heavy load. |
| Copy-on-write of 16 KiB blocks into an unnamed file | Chosen. Blocks that the reader has passed are not preserved. |

A snapshot belongs to its connection, so a dead client leaves nothing behind, and a reconnection fails the backup.

## Nodes split between two copies

The checks above left three copies that a service accepts beside the original: an accepted one, a clone of the host, and
a copy of a format-1 image. One node with a wrong `disk.address` then gave two EX holders, because its copy's record
lists no running member that it could hear from.

| Option | Verdict |
|---|---|
| A majority of the configured nodes | Closes every case, but one node could no longer run alone. |
| Stop a member that receives a hello with another run ID | That is the original fault: a staging node stops production. |
| Ask the configured nodes before the join | Two nodes that start at once both find nobody with a lease. |
| Ask them after the join, before `Node::open` returns | Chosen. Each has its lease before it asks, so one sees the other. Only the starting node acts. |
| Ask periodically | Finds a late split, but neither side can tell which must stop. `status` reports it instead. |

The question is the operator protocol's status query, so no new message was needed. A restart of a single service also
gives two run IDs, for up to one lease period, so the difference must last for two. A node without a lease is ignored:
otherwise a forgotten node of a moved disk would block every start. The cost is one TLS handshake per configured node and
join, and 300 ms of `Node::open` if a configured host is silent. The cluster does not wait for it.
