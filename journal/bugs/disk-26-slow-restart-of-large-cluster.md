# DISK-26: many nodes on few CPUs regain their leases slowly after a restart of the disk service

**Found by.** An independent model's review of the fix of DISK-8.

**Symptom.** 40 nodes that shared 3 or 4 CPUs needed 5 to 16 s, and 0.5 s before that fix. 24 nodes needed 0.5 s. Nobody was
evicted. Separate hosts were not measured.

**Cause.** The split check was suspected, but a profile showed 72% of the CPU time in the disk threads. They spun in their TLS
handshakes, and so starved the service that had to answer. See [NODE-30](node-30-blocking-handshake.md).

**Result.** With that fix, six runs needed 2.2 to 4.8 s, against 6.2 to 15.6 s in five runs just before it. That is below the 7.5 s
after which requests fail.

**The rest** is [DISK-42](disk-42-restart-connects-all-pairs.md). A trace shows 3 or 4 rounds of the split check per node, each with a TLS handshake with every other node. Only the first
is needed to find another run, but the later ones notice a node that has withdrawn its agreement, so they were kept.

**Failed attempts.** Repeating the query to only one node in each attempt gave 3.3 and 5.2 s. Also keeping the disk connections
open during the check gave 3.9 to 6.3 s. Both preceded that fix, and were undone. Queries over the existing peer connections remain to be tried.

**Test.** Its manual case in `tests/regression`.
