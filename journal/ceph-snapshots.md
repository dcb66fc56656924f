# Snapshots of one instant on Ceph

## Problem

Without `exclusive-lock`, each client puts its own list of snapshots into each write. A write with an old list goes into the snapshot, unless
another client has written the object first. So a snapshot has one instant only if all writers are idle at one time, and none writes again with its old list.

## Options

| Option | Result |
|---|---|
| librbd's quiesce, as in 0.5.0 | It resumes the writes before it announces the snapshot (RBD-2), skips a client without a watch (RBD-3), and waits 30 s for a dead one (RBD-9). |
| The quiesce, with a hold that lasts until the client sees a snapshot | The quiesce does not name its snapshot, so two backups could confirm each other's holds. The command still learns nothing about absent members. Not built. |
| Sending librbd's own notifications from `backup` | It would work with nodes of 0.5.0, but rests on an undocumented encoding, and on when librbd reads the list for a write. Not built. |
| `hold` and `confirm` notifications of our own, on each node's registry object | Chosen. It uses only documented calls, and changes no stored format and no peer message. |

## Why it is one instant

The command creates the snapshot only after every member has answered that it is idle. A member confirms only if it stayed idle until its image handle
listed the snapshot. So all were idle when the snapshot was created, and each later write has the new list. No step depends on a delay: a timeout only withholds a confirmation.

| Other writer | Excluded by |
|---|---|
| A departed incarnation | The command fences it first. A member fetches the latest OSD map before its hold, so an OSD has the blocklist before the first write that the snapshot excludes. |
| A node that joins before the confirmations | The record's revision has changed, and the attempt is discarded. |
| A node that joins later | It registers only once its handle has the newest snapshot of a handle that it opened after its join. |
| A joiner of 0.5.0, which lacks that check | Until `upgrade finalize`, any join during the copy fails the backup before its last bytes. |

## Check

`tests/regression/ceph/rbd_backups_under_packet_loss.py` restores each backup onto an image file, and compares its data and prepared locks. Three nodes
wrote, and one lost 5 to 30% of the packets from one OSD, on four CPUs of a busy host.

| Release | Backups | One instant | Mixed | Failed |
|---|--:|--:|--:|--:|
| 0.5.0 | 25 | 24 | 1 | 0 |
| With this protocol | 200 | 200 | 0 | 0 |

## Costs

- A backup needs every member. After a crash of all nodes, they must be started or evicted first.
- No backup is possible while a member is of 0.5.0. The `backup` of 0.5.0 still has its bugs, whatever the nodes' release.
- An attempt holds writes for at most 2 s, and a second passes between attempts. Each node has one more thread and watch.
