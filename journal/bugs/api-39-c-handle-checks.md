# API-39: C functions skipped their handle checks

Class 3. An independent model's test of the clients found it.

**Effect.** `interlock_node_begin_batch`, `interlock_transaction_get_id`, and a queue's `wake`, `get_file_descriptor` and `watch_descriptor`
returned `INTERLOCK_OK` for a null or inherited handle, or for one that had outlived its node.

**Cause.** Their C++ forms return no `Status`, or did not check.

**Fix.** The C handles know their process and whether their node exists. `wake` and `watch_descriptor` still take effect, so a shutdown can
end its polling thread.

**Tests.** `tests/regression/api/c_wrappers_skip_handle_checks.py` and `fork_test.c`.

**Cost.** A C transaction handle increments and decrements one shared counter.
