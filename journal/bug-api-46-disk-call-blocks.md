# API-46: disk calls use up the blocks of threads

Class 3, open. An independent model's test of the clients found it.

**Effect.** With an `RLIMIT_FSIZE` of 4 MiB, a destructor on a second thread fenced the handle after 61 concurrent reads.

**Cause.** Threads, queues and disk calls take blocks from one segment, and up to 64 blocks stay reserved for disk calls. No fix has been attempted.

**Test.** `tests/bugs/api/disk_calls_exhaust_session_blocks.py`, which is expected to fail.
