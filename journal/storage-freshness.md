# One check of freshness, and settings on the storage

DISK-100 to 106 and 108 to 112 had two causes. The lock log depended on settings that only the voters had, and only a join compared
the voters with the storage.

## Where the settings are

| Option | Result |
|---|---|
| The unused 4,064 bytes of each node's stamp slot | **Chosen.** No further write, no further writer of any block, and no change of the layout, so 0.5.0 still reads it. The stamp that confirms a persistent lock also stores the table that the lock needs. |
| A record in the lock log | 0.5.0 would call the log damaged after a rollback, and a damaged log would take the permissions with it. |
| An area of its own, 12 KiB for each node | It holds the largest table. But existing device files have not allocated that space, so a full file system would stop the stamps. |

The largest table has about 12 KiB. The names, IDs and quotas always fit into a slot. User lists beyond it are stored as empty, so a reset
never admits a further user, and the command names them.

## When a lease waits for the comparison

| Option | Result |
|---|---|
| After every lapse | A node that pauses during a stall of Ceph would be evicted. |
| After two voters have new runs | **Chosen.** A reversion of files needs a restart, and a single new run has caught up with both others. |
| After any other lapse, beside the renewals | Added, for voters that were reverted with their memory. It was not run on virtual machines. |

A command may run on a host without the storage, and `drain` must work during a stall. So a member's changing heartbeat vouches for the
voters, and the command opens the storage only without one.

## Which stamps a confirmation verifies

The first design read only the slots that had changed. A copy from between a node's write and its read then passed, as did a reversion between
its read and its next write. So each stamp reads the range of all other slots after its write, beside the voters' `fdatasync`.

Durable writes of 4 KiB through the socket, with 3 nodes, one client on each writing node, and 3 s for each run. The releases alternated, on 4 CPUs of a
busy host. 0.5.0 had `-O3`, and the fix `-O1`. Ceph ran on the same CPUs. Each cell has p50 / p99 in ms, of three runs.

| Back end, writers | 0.5.0 | With the fix |
|---|---|---|
| `local`, 1 | 3.7 / 11.0, 1.6 / 7.6, 2.7 / 25.0 | 1.7 / 8.8, 1.4 / 7.1, 1.2 / 7.5 |
| `local`, 3 | 1.5 / 5.3, 1.4 / 7.2, 1.8 / 6.1 | 1.5 / 5.7, 1.6 / 5.2, 1.3 / 3.7 |
| `rbd`, 1 | 20.0 / 33.5, 21.1 / 34.5, 20.5 / 32.5 | 19.7 / 36.2, 21.3 / 36.8, 22.8 / 32.4 |
| `rbd`, 3 | 17.1 / 39.0, 22.9 / 39.8, 17.8 / 38.6 | 28.3 / 54.9, 27.0 / 55.6, 24.4 / 54.2 |

On `local`, and with one writer, the cost is below the noise. With three writers on Ceph, the median p50 rises from 17.8 to 27.0 ms, and p99 from 39 to 55 ms.
The likely cause is that all slots are in one object, whose reads wait for the other nodes' writes.

## A silent outage of the disk service

A member now awaits every configured node. The alternative was that a node which rejoins may not continue without the members that never saw
its join. That keeps a restart of the disk's host independent of stopped nodes, but ends "all nodes but one fail: the survivor continues".

## The remaining limits

Each names two histories in which the deciding process gets the same inputs, and must continue in the first.

| Limit | It must continue | It cannot tell that from |
|---|---|---|
| DISK-60 | A staging cluster runs on a copy, with its own node addresses. | Half of a cluster, whose files name only each other. No process has an address of the other half, and they share no storage. |
| DISK-61, a survivor | The service and all other nodes crash, their hosts refuse connections, and the service restarts. | A firewall rejects the same connections, while the others continue, crash, and the image is reverted. The packets and the image are equal. |
| DISK-61, an operator | The confirmed or kept-out node has been destroyed. | It runs on the original, unreachable. The command exists to supply that fact. |
| DISK-73, all witnesses | Every process crashes at the instant of a snapshot. | The cluster ran on, and the voters, the storage and the starting node's file were reverted to that snapshot. Every byte that it reads is equal. |
| DISK-73, no stamp yet | Every process crashes during a stall of the storage, and one node starts. | Epochs began in that stall, the voters were reverted, and only stopped nodes' files have them. |

Two of these follow from a promise, and a design without it would notice: a survivor that always awaits all nodes, and a start with voters that
awaits all nodes. The evidence that was ignored is now used: the other nodes' stamps (DISK-102), the storage's fence (DISK-103), unknown writers
(DISK-104), the nodes' state files (DISK-105), nodes outside the last record (DISK-106) and the node's own file (DISK-112).

Three gaps are not proved to be necessary:

- Reads are unchecked until the next stamp. A check would add a round to the voters to each read.
- A reversion in place between a node's read of its own slot and its write hides that node's own lost stamps, though no other node's. Closing it needs a conditional write, or two slots for each node.
- A node's own file is not synchronized for each record, so a power loss can take that witness.
