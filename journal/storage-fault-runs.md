# Faults of voters and of Ceph under load

All runs have [stamps](storage-stamps.md). Every process of a run shared three CPUs and one disk of a host with a load of 50 to 150. So *peak* here is what
those CPUs carry, and not a full-size load. The exception is [the last section](#power-cuts-on-separate-machines).

## Each voter in turn

    B='interlock bench --nodes 3 --voters 3 --duration 6.5'
    $B --workload durable-booking --fault wipe-voter:0@0.5 --fault wipe-voter:1@2.5 --fault wipe-voter:2@4.5
    $B --workload ticketing --rate 100000 --resources 200000 --fault ...

A kill, a pause or a cut lasted 1.2 s. A cut was an nftables rule that dropped the packets of the voter's port. The bookings ran in a closed loop of 642 sessions,
at 5,400 to 8,000 a second, so their latency is mostly queueing, with or without a fault.

| Fault | Longest lock request of `ticketing`, ms | Longest gap between confirmed bookings, ms |
|---|--:|--:|
| None | 3.3, 8.2 | 9, 12, 13 |
| Kill and restart | 6.6 | 44 |
| Pause | 5.1 | 14 |
| Cut | 5.7 | 8 |
| Wipe | 14.2 | 52, 42; from another process 8 |
| Revert to before the joins | 16.0 | 108, 89; from another process 14 |
| Two killed for 2 s | 1,849 | Not recorded; the slowest booking took 2,396 |

No run had a violation, an eviction, an error or a lost booking, of 33,000 to 60,000 each.

The first gaps of a wipe and a reversion exceeded 50 ms. Stamps then waited for the peers' state files, which was fixed, and the second figures followed.
That was not the main cause: the benchmark's buyers run in the process that replaces the files and starts the voter, and send nothing meanwhile.

## Each Ceph daemon in turn

`pytest -m manual -s tests/test_rbd_faults.py`, with about 200 bookings a second from Python. `durable-booking` does not run on Ceph, so this is far below peak.

| Fault | Longest booking, s | Limit | Longest conflict-free grant, ms |
|---|--:|--:|--:|
| OSD killed | 0.31 to 0.36 | 1 | 30 to 39 |
| OSD paused | 2.99 to 3.89 | 5 | 25 to 32 |
| Monitor killed or paused | 0.10 to 0.13 | 1, 5 | 27 to 45 |

None of 22,281 confirmed bookings was lost, and nobody was evicted.

## Late writes

`INTERLOCK_FENCE_TRIAL_COUNT=334 pytest -m manual tests/test_rbd_fence.py`, on three clusters: no write landed late in 1,002 trials.

## The demo and SQLite on RBD

The demo passed `kill-and-pause`, `cold-start`, `kill-during-recovery` and `kill-during-repair`. Its scenario `restore` needs an image file.
One seed of each check of `scripts/check-sqlite` passed: `kills --faults=8`, `random-sql --statements=1000`, `growth --rounds=50`, `io-faults --rounds=1`,
`read-faults --cases=10` and `histories --transactions=300`.

## Power cuts on separate machines

One host cannot show what a power cut does to unsynced data of Ceph and the voters, so one run at bc3606d2 used four VMs. Each of three storage hosts had a voter, a monitor and an OSD, with the
[recommended settings](../docs/reference/ceph.md#failures). The fourth had three nodes and the clients. A power cut kills a host's programs without closing their connections, and drops its unsynced writes.

24 Python sessions made durable writes under a lock, about 230 a second, which is far below peak. Nine ran the `PreparedLoad` of `tests/support`, about 11 transactions a second, while three tried to take
those locks. Three more requested conflict-free locks. Each cut lasted 12 s, and the next began after Ceph was clean again.

| Fault, in this order | Longest write, s | Longest conflict-free grant, ms |
|---|--:|--:|
| None | 0.34 | 24 |
| Power cut of host 0, which then answered with resets | 3.1 | 27 |
| Power cut of host 1, which stayed silent | 3.4 | 29 |
| The same for host 2 | 3.9 | 18 |
| Host 0 destroyed | 5.6 | 21 |
| An empty voter on its replacement, which voted after 33 ms | 0.35 | 26 |

Until then no client saw an error, and no node was evicted. The 5.6 s exceed the 5 s that those settings give for a pause: that host also had a monitor, which the manual advises against.

Then the nodes were killed under load, and all storage hosts lost their power 1 s later. The destroyed host's OSD and monitor had not been replaced, so Ceph started with two replicas.
The nodes' first start ended with `Ceph has not opened disk.rbd_image within 12 s`, while the OSDs were still starting. Their second start succeeded.

**Nothing confirmed was lost.** All 65,123 confirmed writes were read back. Each of 372 prepared transactions had exactly its locks, and excluded others. None of 2,746 ended ones had returned. Four were in doubt, and each was whole or absent.
