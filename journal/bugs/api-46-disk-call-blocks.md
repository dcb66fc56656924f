# API-46: disk calls used up the blocks of threads

Class 3. An independent model's test of the clients found it.

**Effect.** With an `RLIMIT_FSIZE` of 4 MiB, a destructor on a second thread fenced the handle after 61 concurrent reads.

**Cause.** Threads, queues and disk calls take blocks from one segment, and up to 64 blocks stay reserved for disk calls.

**Fix.** If the limit has shortened the segment, each disk call passes a buffer of its own, as a large one always does.
A full segment still lends up to 64 of its 65,531 blocks, which is [API-54](api-54-disk-buffers-in-thread-limit.md).

**Rejected.** Taking idle blocks back from the pool: that fails while the calls are in flight.

**Test.** `tests/regression/api/disk_calls_exhaust_session_blocks.py`.

**Cost.** Under a limit below 4 GiB, each small disk call of an attached process creates and maps a memfd.
