# PREP-25: a refused second prepare disabled later savepoints

A model-run tester found it in the fix of [PREP-16](prep-16-rollback-after-prepare.md). No release has it.

**Cause.** Each call of a prepare marked the existing savepoints as preceding it.

**Fix.** Only the prepare that the node accepts ends the earlier savepoints. The first fix asked the node before a repeated call, which was [PREP-26](prep-26-repeated-async-prepare-blocks.md).

**Tests.** `SecondPrepareLeavesSavepointsSinceFirst`, `tests/regression/prepared/refused_prepare_disables_savepoint.py`.
