# DISK-40: a failed connection late in a storage stall evicted a node

**Found by.** An independent model's test of the operator's tools.

**Symptom.** One TCP reset after 2.5 s of a stall, or a pause of the service during it, evicted the node that had a write outstanding.

**Cause.** The failure marked the operation as stalled, which stops the renewals. Only its reply cleared the mark, although the next connection worked.

**Fix.** While an operation is marked, its connection sends a probe after 100 ms of silence, and the node renews while the latest probe is answered. A probe follows
the operation's bytes, and its reply follows any earlier reply, so a path that drops large packets leaves it unanswered.

**Test.** `tests/regression/disk/reset_in_storage_stall_evicts.py`, with `--late` and `--pause`.

**Cost.** If a path drops large replies and each read takes 0.6 s, probes are answered before the reply. A review measured about twice the time until that node is evicted: 5 s by default, and up to 12 s at a suspicion timeout of 3 s.
