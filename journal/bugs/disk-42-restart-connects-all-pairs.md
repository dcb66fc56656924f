# DISK-42: a restart of the disk service connects all pairs of nodes (open)

**Found by.** The analysis of what the fix of [DISK-26](disk-26-slow-restart-of-large-cluster.md) leaves.

**Symptom.** 40 nodes on 2 CPUs regain their leases after 4 to 6 s.

**Cause.** Each node asks each other one over a new TLS connection, at 1.4 ms of CPU time. One round costs those nodes 2.2 s of it, and they need two.

**Failed attempt.** On an unchanged image, only one of the nodes that had agreed was asked again. Seven restarts took 3.2 to 7.1 s, against 4.1 to 5.5 s in six without it,
with as many connections. So it was undone. The first round is what finds another copy, and making it cheap needs the query in the peer protocol.

**Test.** `tests/regression/disk/service_restart_connects_all_pairs.py` is an expected failure.
