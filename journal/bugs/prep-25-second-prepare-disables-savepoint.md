# PREP-25: a refused second prepare disabled later savepoints

A model-run tester found it in the fix of [PREP-16](prep-16-rollback-after-prepare.md). No release has it.

**Cause.** Each call of a prepare marked the existing savepoints as preceding it.

**Fix.** A repeated call first asks the engine, and marks nothing if the transaction is prepared or its prepare is unanswered.

**Cost.** One call of the node for a repeated prepare. If an unanswered prepare is refused between that call and the second prepare, the savepoints between the two stay usable.

**Tests.** `SecondPrepareLeavesSavepointsSinceFirst`, `tests/regression/prepared/refused_prepare_disables_savepoint.py`.
