# CLIENT-39: one abort notice replaced another

Class 3. An independent model's test of the clients found it.

**Effect.** The abort of a group replaced the unread `AbortNotice` of the client's transaction.

**Cause.** All abort notices had one key.

**Fix.** The key includes the transaction ID.

**Test.** `tests/regression/clients/abort_notices.py`.

**Cost.** None.
