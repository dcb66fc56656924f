# DISK-26: many nodes on few CPUs regain their leases slowly after a restart of the disk service (open)

**Found by.** An independent model's review of the fix of DISK-8.

**Symptom.** 40 nodes that shared 3 or 4 CPUs needed 5 to 16 s, and 0.5 s before that fix. 24 nodes needed 0.5 s. Nobody was
evicted. Separate hosts were not measured.

**Suspected cause.** In the split check, each node makes a TLS handshake with each other node.

**Failed attempts.** Repeating the query to only one node in each attempt gave 3.3 and 5.2 s. Also keeping the disk connections
open during the check gave 3.9 to 6.3 s. Both were undone. Queries over the existing peer connections remain to be tried.

**Test.** Its manual case in `tests/bugs/cases.txt`.
