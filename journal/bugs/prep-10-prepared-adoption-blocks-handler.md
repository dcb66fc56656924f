# PREP-10: prepared adoption blocks handler

A model-run tester found it. A handler that prepared its adopted locks and died blocked its successor for ever.

**Cause.** The guard of a prepared lock blocked the handler that it awaited, and a formerly plain lock was logged without its recovery.

**Fix.** The log has that recovery as the predecessor, and the handler passes the guard as in [PAGE-1](page-1-orphan-blocks-page-recovery.md).

**Cost.** Needs protocol version 9.

**Tests.** `PersistentIdentityTest.LocksThatHandlerHasPreparedAdmitItsSuccessor`, `tests/regression/prepared/prepared_adoption_blocks_next_handler.py`.
