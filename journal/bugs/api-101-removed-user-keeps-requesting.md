# API-101: removed user keeps requesting

Found by a model-run tester. An attached process whose user was removed converted up, prepared, left orphans and filled the transaction quota.

Cause: Each operation had to remember its own check, and upgrade offers stayed valid.

Fix: one allow-list precedes every operation, so a new type is refused by default. The removal revokes the offers, and none is made afterwards. The value and page of a release's `ReleaseData` are still handed over, since dropping them silently would lose an update. Cost: one branch per operation.

Tests: `tests/regression/api/removed_user_keeps_requesting.py` and `LockspaceTest.RemovedUserCreatesNoTransactionAndNoPersistentLock`.
