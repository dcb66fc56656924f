# PREP-16: rollback after prepare

A model-run tester found it. A rollback released and lowered prepared locks.

**Cause.** Savepoints ignored the prepare.

**Fix.** A rollback to a savepoint from before a prepare asks the engine, and is refused if the transaction is prepared. So a refused prepare leaves the savepoints.

**Cost.** That rollback gets `invalid_argument`.

**Tests.** `prepared_model_test`, `tests/regression/prepared/rollback_releases_prepared_locks.py`.
