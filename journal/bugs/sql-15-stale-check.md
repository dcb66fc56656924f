# SQL-15: The check after a commit of unknown outcome was wrong

[Refusals](../sqlite-refusals.md) have replaced this repair, in whole or in part, and ended what it left open.

Found by an independent model's test of SQLite. With an open cursor, a stored row was reported as absent.

**Cause.** The rollback succeeded, so SQLite answered from its cache without a lock.

**Fix.** After an I/O error with an open cursor, the rollback fails too. SQLite then refuses reads until the cursor is reset.

**Tests.** SQL-15 in `tests/regression`.

**Cost.** None.
