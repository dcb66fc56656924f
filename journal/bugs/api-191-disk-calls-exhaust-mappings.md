# API-191: unpolled disk calls used up the mappings of an attached process

**Found by** a model-run tester of the clients. 0.5.0 has it.

**Symptom.** About the 65,370th write without a poll threw `std::bad_alloc`, and the process could then map nothing.

**Cause.** Each call kept its mapping until its event was polled.

**Fix.** A write drops its mapping once it has copied its bytes, since the node has the file. A read needs it until the poll, so a process may have 32,768, and further reads get `retryable`.
The first version also refused each write at that limit, which a second tester found (`unpolled_reads_refuse_disk_writes.py`).

**Cost.** Between 32,768 and about 65,000 unpolled reads used to work.

**Test.** `tests/regression/api/unpolled_disk_calls_exhaust_mappings.py`.
