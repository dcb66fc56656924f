# DISK-45: on a moved image, a joining node evicted members that were still in their split check

**Found by.** An independent model's review of the fix of [DISK-41](disk-41-split-check-asks-former-address.md).

**Symptom.** After a rename of the image beside a silent, kept-out host, a node that started late evicted both healthy members.

**Cause.** Each round of the members waited 2 s for that host. The joiner had their agreement at once, and saw no heartbeat for 1 s.

**Fix.** On such an image, a joiner waits up to 5 s until the members that request its run have connected to it.

**Rejected.** A short timeout for kept-out nodes. A keep-out during a round would have the same effect.

**Test.** `tests/regression/disk/joiner_evicts_checking_members.py`.
