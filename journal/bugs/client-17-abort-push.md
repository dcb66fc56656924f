# CLIENT-17: An abort push named the next transaction

Found by an independent model's test of locks and deadlocks. `interlock abort` raced with `TXN.JOIN`.

**Cause.** The push took its ID from the current transaction.

**Fix.** The notice's context has the transaction's number, and a notice of an ended one is dropped.

**Tests.** `clients/abort_push_names_other_transaction.py`. Scripts are in `tests/regression`.

**Cost.** None.
