# SQL-192: the check of the caches interrupted a nested write, which hid a rollback

**Found by** a model-run tester, in the unreleased fix of [SQL-190](sql-190-busy-statement-disables-check.md).

**Symptom.** An SQL function ran a write and discarded its error, after the transaction had lost its locks. The commit then succeeded without the transaction's changes. With a conflict, its later statements committed one by one.
Beside an R-Tree or FTS5 table, `ROLLBACK` also failed for a program with its own trace callback.

**Cause.** That fix let the progress handler check nested statements, on the wrong guess that an interrupt there is harmless. SQLite rolls back the whole transaction for an interrupted writer.
It also took a virtual table's blob handle for a statement that is not transaction control.

**Fix.** `may_interrupt_statement` is false while a nested write in a transaction is possible. The VFS then refuses that write with `SQLITE_ABORT`, and the commit fails. A statement without text is ignored.

**What remains of SQL-190** is a permanent limit. With the program's own trace callback, a write that awaits its reset after `SQLITE_BUSY` in an open transaction looks exactly like the outer statement of a nested one, or like a nested write.
Until that reset, a statement that needs only the schema or the header may read the transaction's snapshot. That is by reading: one attempt to show it got an error instead.

**Tests.** `nested_interrupt_hides_rollback.py` and `trace_callback_interrupts_rollback.py` in `tests/regression/sqlite`.
