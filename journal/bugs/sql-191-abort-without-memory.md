# SQL-191: the extension aborted a process that had no memory

**Found by** a model-run tester of the clients. 0.5.0 has it.

**Cause.** The error path ends the transaction in a `noexcept` function, and `Transaction::end` allocates the message of its failure. `xDelete` also allocated, outside any handler.

**Fix.** After `bad_alloc`, the handle's destructor ends the transaction. `release_lock` ignores it, and `xDelete` allocates nothing.
A second tester found that the same handler threw during `sqlite3_open_v2`, before the file knows its connection (`sqlite_open_aborts_without_memory.py`).

**Test.** `tests/regression/sqlite/sqlite_aborts_without_memory.py`.
