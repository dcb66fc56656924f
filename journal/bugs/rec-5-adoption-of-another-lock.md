# REC-5: an adoption destroys another transaction's persistent lock

**Found by:** an independent model's test of recovery and orphans.

**Symptom:** A handler adopted and released a failed node's plain CW. Another failed node's persistent CW on that name
was gone.

**Cause:** `adopt_lock` names no incarnation, and replaced any persistent lock of at most its mode.

**Fix:** It replaces one only if the transaction ID identifies it, or if the name and the exact mode match one
transaction. The master refuses that if a plain retained lock matches too, and the request is repeated as a plain
adoption. A persistent lock that conflicts with a plain adoption stays retained until that ends.

**Test:** `tests/regression/recovery/adopt_lock_consumes_other_nodes_persistent_lock.py`, `RetainedAdoptionTest`.

**Cost:** An ambiguous adoption leaves an orphan to purge.

**Rejected:** Refusing ambiguous adoptions. A handler that adopts every listed lock would then never finish.

**Review:** a model's test of that fix still lost locks, in a joined transaction and in PR. A joined transaction now
takes exactly its own lock, which the master no longer refuses. CR and PR match by name only after a listing of their
owner, and PW also matches EX.
