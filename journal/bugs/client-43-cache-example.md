# CLIENT-43: the manual's cache thread ended at an unacknowledged release

Class 2. An independent model's test of the clients found it.

**Effect.** After an outage of 10 s, `drop_cached_locks` had ended, so writers of every cached page starved.

**Cause.** The example did not catch `UnacknowledgedError`.

**Fix.** It does.

**Test.** `tests/regression/clients/manual_cache_thread_dies.py`.

**Cost.** None.
