# API-31: a write to a hung node delayed the timeouts of its queue

**Found by** an independent model's test of the library.

**Symptom.** A timeout of 1 s arrived after 8.4 s.

**Cause.** The transfer of a buffer's descriptor blocked under the queue's mutex.

**Fix.** It runs without that mutex.

**Test.** `tests/regression/api/asynchronous_write_blocks_timeouts.py`.

**Cost.** One more lock of the mutex per disk operation.
