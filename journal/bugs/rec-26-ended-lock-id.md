# REC-26: the ID of an ended lock becomes valid again

**Found by** a model's review of the client's handle table.

**Symptom.** After a transaction had ended, a call on one of its locks succeeded during a later transaction, instead of failing
with `invalid_argument`.

**Cause.** A lock's record has only 5 bits of its transaction's generation. So the 32nd later transaction with that index made the lock look live.

**Fix.** A second word for each lock has its own generation and that of its transaction, both whole.

**Test.** `tests/regression/recovery/ended_lock_becomes_valid.py`.

**Cost.** 8 bytes for each lock in the client, and one store for each request. Its time was not measured.
