# PREP-9: outdated prepared lock

A model-run tester found it. Two prepared transactions held EX and PW on one name, and neither could be adopted.

**Cause.** A prepared lock's lower mode reached the master before the log.

**Fix.** The update, or a release behind it, is withheld until the keeper has answered. A keeper that lowers contradicted orphans was rejected: a stale raise from another node would lower the wrong one.

**Cost.** Waiters see the down-conversion of a prepared lock one durable write later.

**Tests.** `PersistentIdentityTest.MasterLearnsOfLowerPreparedModeAfterLog`, `tests/regression/prepared/outdated_lock_blocks_prepared_transactions.py`.
