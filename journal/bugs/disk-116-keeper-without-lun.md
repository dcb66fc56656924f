# DISK-116: on `san`, a keeper that alone had lost the LUN stayed a member

**Found by** a model-run tester of the back ends.

**Symptom.** Every prepare and end failed for as long as the fault lasted.

**Cause.** Nothing told a node that its failures were its own.

**Fix.** Each node on a SAN writes a stamp every second, or every 3 s with 64 nodes. A node whose stamps fail or hang, while those of another reach the voters for 7 s, renews no lease.
Giving up the lease at any error was rejected: an outage of the whole LUN would then evict the keeper, power off its host, and stop all grants.

**Cost.** Those stamps, each with one `fdatasync` on the voters.

**Test.** `tests/regression/disk/san_keeper_without_lun_stays_member.py`, and `isolation_detector_test.cpp`.
