# PREP-20: a lock that a guard had replaced cancelled the retention of a failed node's EX

Found by a model-run test of 0.5.0. The keeper also mastered the name. It replaced an orphaned lock by its guard, ended that, granted EX to a session of its own, and crashed before the former holder had its reply.
That holder restored its lock in EX, and the witness took it as proof that its record of the keeper's EX was outdated. The EX was then granted before the recovery.

Only the present keeper's persistent locks were exempt from that proof. Now no persistent lock rules a record out, as was already the rule for accepting a restored lock.

Rejected: mark a former holder's lock in its `RestoreMessage`. That is exact, but would not hold before the upgrade is finalized.

Cost: if a master fails just after it has released a lock of its own and granted a persistent one, its lock can be retained needlessly.

Test: `prepared/replaced_lock_cancels_retention.py`.
