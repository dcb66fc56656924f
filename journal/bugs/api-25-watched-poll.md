# API-25: a poll missed the timeout of another thread

**Found by** an independent model's test of the library.

**Symptom.** With `watch_descriptor` and a hung node, the request had no event in 12 s.

**Cause.** The poll kept the deadline with which it had begun to sleep.

**Fix.** A request that advances the deadline wakes the poll. That flag and an unanswered cancel are part of the poll's
wake condition.

**Test.** `tests/regression/api/watched_poll_misses_timeout.py`.

**Cost.** One wake-up in an attached process whenever its queue's deadline advances.
