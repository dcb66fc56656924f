# WAIT-5: with many persistent locks, a fault stalls commits

**Found by** the audit, with 222,000 persistent locks ([findings 32 and 33](../audit.md)).

**Symptom.** After seven evictions in a row, commits stalled for up to 20 s, and requests were refused seconds after the fault.

**Cause.** A node that rejoins during a recovery is demoted, and no member was promoted while any departure remained. A departure remains
until its persistent locks are inherited, and each evicted recoverer passes its inheritance on. So the masters only became fewer. In
`scripts/audit --duration 0 --load 0.11 --persistent-interval 1 --faults attached_handler_crash`, one node was the only master for 18 s, beside seven
healthy members, and it ran the inheritance too.

**Fix.** A repaired departure freezes only the names of its persistent locks, so it now delays neither a promotion nor the move of
resources to a promoted member.

**Test.** `tests/regression/waits/inheritance_prevents_promotion.py`.

**Cost.** More rebuilds can fall into one inheritance.
