# Data on Ceph RBD

## Problem

Three voters remove the disk service from locking, but the data and the lock log were still on one host. Mirroring of our own would need
versions per byte range, a journal and resynchronization. Ceph has those, so the nodes use librbd directly. A module links it, so
that no other user needs Ceph's libraries.

## Where a writer's address is stored

A fence on Ceph blocklists a client address, so the survivors must know the address of a node that no longer answers.

| Option | Result |
|---|---|
| In the membership record, with the join | The first plan. It changes a released format and the protocol, and a departure must keep the address until its fence. |
| The image's watchers | A paused client's watch expires after 30 s, and it can still write. |
| One RADOS object per node, changed by compare-and-swap | Chosen. A fence either finds the address or makes the registration fail. The engine and the simulator do not change. |

The cost: a fence needs the pool as well as the monitors. A takeover during a stall of the pool waits for it, as the survivor's first read would.

## The barrier, and a trial that could not fail

An OSD enforces a blocklist entry only once it has that OSD map. An earlier probe on bare RADOS objects saw a late write in 22 of 80 trials without
a barrier. `rados_blocklist_add` has one, but only the first member calls it, so every member and joiner runs its own.

The first trial on real nodes paused a writer, evicted it, read on the survivor, resumed the writer and read again. With both barriers
removed by a preloaded library, it found **0 late writes in 40 trials**, presumably since on loopback the map reaches the OSDs before a resumed process writes. So 1,000
passes would have proved nothing. The OSDs now delay each message of a monitor by up to 0.3 s, and the same defect showed in the first trial.

Evictions that follow each other within 2 s count as one lasting failure, so after 7.5 s a request behind retained locks gets `retryable`, whatever its age.
The trial's survivor repeats it.

## No detector, and no lapse of the lease

A detector of ours that runs `osd down` cut a paused OSD's stall to 0.3 s in the probe, but its false positives were never tested, and it needs the right to mark
OSDs down. Ceph's own detection, tuned, meets the 5 s target.

With the image file, a node whose data connection fails stops renewing its lease. librbd cannot tell an unreachable OSD from one that Ceph is about to
replace, and all nodes would lose their leases in each stall. So `is_stalled()` is always false. The cost: a node that alone is cut off from Ceph keeps its locks until an operator evicts it.

## No limit on operations in flight

librados blocks a client at 1,024 operations or 100 MiB in flight. With one paused OSD, 40 reads of 4 MiB so blocked a read from another OSD, and would have blocked a fence.
The nodes remove both limits. Their own bound is 65,536 operations for each area.

## Snapshots

[Snapshots of one instant](ceph-snapshots.md) has the protocol. The output of `backup` is an ordinary backup, so there is one format.

`restore` uses no rollback: the writers' registry and the voters would keep a later state, and a failure halfway would destroy the only copy. It fills a new image, and names it last.

## The order of a migration

| Order | Problem |
|---|---|
| Mark the file, copy, found the voters | An unreachable Ceph leaves both storages unusable, and `format` can create an empty image in between. |
| Copy and name the image, then mark the file | After a kill in between, both are usable, and the copy goes stale. |
| Found the voters, copy, mark the file, name the image | Chosen. The old cluster can run until the last two steps, and `format` is refused from the first. |

## Measurements

`pytest -m manual -s tests/test_rbd_*.py` runs these. Three monitors, three OSDs, the voters, the nodes and the load shared four CPUs of a busy host.

| Fault of each of three daemons, once | Longest booking, s | Longest conflict-free grant, ms |
|---|--:|--:|
| OSD killed | 0.25 to 0.48 | 16 to 31 |
| OSD paused | 3.1 to 4.2 | 16 to 21 |
| Monitor killed or paused | 0.04 to 0.05 | 12 to 18 |

None of 58,781 confirmed bookings was lost, and nobody was evicted. That is about 450 bookings per second from Python clients, and far below peak load.
A short run beside other tests had a stall of 4.25 s for a paused OSD.

In 1,002 fence trials with late maps, on three clusters, no write landed late.

Not measured: separate machines, power cuts, the latency on real devices, and a fence while a monitor is down.
