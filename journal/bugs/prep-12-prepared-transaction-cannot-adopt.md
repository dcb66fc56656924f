# PREP-12: prepared transaction cannot adopt

A model-run tester found it. `LOCK ADOPT` in a prepared transaction denied an orphan that existed.

**Cause.** Every claim carried the transaction's global ID.

**Fix.** Only the claims of the transaction's own adoption do.

**Cost.** One more call of the node per adoption.

**Tests.** `tests/regression/prepared/prepared_transaction_cannot_adopt_orphan.py`.
