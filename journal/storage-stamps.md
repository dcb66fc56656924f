# Stamps: the voters and the storage vouch for each other

`tests/test_voter_stamps.py` and `tests/test_rbd_storage.py` have the cases. [The reference](../docs/reference/voters.md#stamps) has the checks.

## Problem

With an image file, the record is inside the image, and [the nodes vouch for it](image-vouching.md). With voters, the record and the data are on
different hosts, and nothing tied them together. 0.4.0 accepted an older copy of the storage or a cloned LUN (DISK-70), reverted voters (DISK-71), and a copy
that had taken an RBD image's name while members used the original (DISK-72).

## Invariant

A stamp is durable on the storage before the voters get it, and names a committed record. No flush is confirmed before a later stamp is on both.

So the voters have a lower bound for the storage, and the storage has one for the voters. A crash between the two steps leaves the storage ahead, which is legal.

## Options

Only the last one was built.

| Option | Verdict |
|---|---|
| An identity of the storage: RBD image ID, WWN, inode | It misses a rollback in place, and refuses a legitimate move to another array. |
| A stamp at each join and leave | It misses a copy from the last run of a node that was killed. |
| A stamp each 100 ms, carried by the heartbeat | No latency, but it misses the last 100 ms of confirmed writes, and the slots end with the voters' processes. |
| The nodes' state files, as with an image | A start would have to await every node, which voters were meant to end. |
| A stamp for each group of flushes, which the voters store after their reply | It saves one `fdatasync`, and misses the last writes before a power cut of two voters. |
| **A stamp for each group of flushes, durable on both sides** | Exact. It costs a round trip and an `fdatasync` on the voters, and on RBD a second write. |

The voters cannot store the stamp while the storage does, by the [argument for the image](durable-write-latency.md#why-two-synchronizations-remain-in-sequence): after a power cut
they could not tell a write that never landed from one that was reverted.

## An exact clone

A clone of an idle cluster has every stamp, so a comparison accepts it. Each member therefore stamps each new record, and a joiner waits for a stamp of its own join.

| Rule for the joiner | Problem |
|---|---|
| It writes first, and the members check | The running members would lose against a misconfigured host. |
| A fresh stamp of every older member | One member that is cut off from Ceph blocks every join. |
| A fresh stamp of any member | Let K be admitted by M, which then crashes. An unadmitted J, older than K, finds all of its own elders fenced, and admits itself to the clone. |
| **Some stamp of every older member, and one fresh stamp** | K waits for J, so admissions are in the order of the joins. |

A departed incarnation counts only once it is fenced, and the joiner's read of the stamps carries those fences. Otherwise a voter that has missed the fence could
complete the quorum of a late stamp after that read. The wait also keeps a late stamp of the node's previous incarnation from overwriting a newer one.

The first comparison precedes the join. After it, each refused start would raise the epoch of reverted voters, until one passed.

## A reversion under running nodes

A node's next stamp would overwrite the evidence. So it reads its slot first, and all slots when the record has changed: the node that noticed may be the only one that had written.

## What no rule can exclude

A starting node decides from the voters, the storage and its own file. In each row they are equal in both histories, and it must continue in the first.

| It must continue | It is wrong |
|---|---|
| Every host lost power at time T. | The storage, two voters and the node's host were reverted to T. Only another node's file differs, and that node may be lost for good. |
| All nodes were killed before a change of the record. | They were killed after it, in a stall of the storage, and two voters were reverted to just before it. Only grants that wait for the storage would exclude this, and they must go on in a stall. |
| The application has not written a block since T. | Only that block was reverted. That needs a checksum of each block outside the storage, which is the database's own job. |

Two gaps are choices. A read is not followed by a check, which would double the reads on RBD, and helps only against a reversion under running nodes. And a node's
file is written after the confirmation, without `fdatasync`, since it matters only if both sides are reverted together.

## Cost

`DISK.WRITE` of 8 KiB from Python, in three alternating runs of 1.5 s. The nodes, the voters and Ceph shared three CPUs and one disk of a host with a load of 60 to 110,
so the three voters' `fdatasync` calls competed with the storage's. The new build had `-O1`.

| Storage | p50 at depth 1, ms: 0.4.0 | With stamps | Writes/s at depth 16: 0.4.0 | With stamps |
|---|--:|--:|--:|--:|
| `local` | 0.23 to 0.29 | 0.99 to 1.06 | 9,566 to 12,258 | 3,982 to 4,911 |
| `rbd` | 6.6 to 7.2 | 15.2 to 18.1 | 648 to 938 | 492 to 518 |

An earlier series on `local` had 2.4 to 3.0 ms. Locks that are not persistent pay nothing.

| Change | Gain by itself |
|---|---|
| A voter keeps its store threads | From 1.29 to 1.01 ms on `local` |
| Stamps have their own store | Not measured alone. A voter's start makes both peers replace their state files, and each stamp waited for that. |
| On RBD, write the stamp beside the data | Not built. It would save one of two writes, but a snapshot of Ceph's hosts could then have a stamp without its data. |

## Checks

`ArbiterRandomTest.KeepsStampsThroughFaults` checks that a read has every confirmed stamp, and that none is confirmed after a read that carried its writer's fence.
Two nodes and three voters were rolled from 0.4.0 and back, with 0 to 3 new voters and a write after each step.
