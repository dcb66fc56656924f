# DISK-6: a restore ended a lease early

**Found by.** An independent model's test of the disk and its tools.

**Symptom.** After a restore of a backup without members, EX was granted 5 s into a paused holder's lease of 10 s.

**Cause.** The accepted record came from the backup alone, so only its members got a departure.

**Fix.** A restore rewinds only the data. Leases, host fences, keep-outs and drains come from the newest record on the
previous image or a running node. A silent node counts as a crashed member. So does every configured node if that record
may be outdated.

**Test.** Its cases in `tests/regression`.

**Cost.** The first grant waits for one lease, and a recovery may be reported for a node that was no member.

An unconditional departure for every configured node was rejected. After the orderly stop of "Move the disk", the first
node would have run the fence agents of all others, which may power them off.
