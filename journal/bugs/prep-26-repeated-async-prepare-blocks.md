# PREP-26: a repeated asynchronous prepare could block its caller

Found by a model-run test of the fix of PREP-25, which caused it. No release has it.

**Cause.** In a transaction with a savepoint, a second `prepare_transaction` asked the node whether the first had succeeded, and so waited through a pause of the node.

**Fix.** A prepare carries the transaction's last savepoint, and the node keeps that of the prepare which it accepts. Only a rollback, which may block, asks whether its savepoint precedes that one.
So the node decides in the order of the operations, which also ends the race that PREP-25 had left.

**Side effects.** Both operations use a field that was 0, so the layout is unchanged. A node of 0.5.0 still refuses the question, and then allows each rollback, as it always has.
A rollback to a savepoint between two calls of a prepare now takes one call of the node. The node keeps 24 bytes for each handle index that was prepared with a savepoint.

**Tests.** `prepared/repeated_async_prepare_blocks.py`, and `OnlySuccessfulPrepareEndsEarlierSavepoints`.
