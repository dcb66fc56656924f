# API-100: a conversion between CW and PR ended the old mode ahead of a write

**Found by** a model-run tester.

**Symptom.** A process with a queued conversion from CW to PR died, left or destroyed its queue. Another node got PR
while its write was in flight.

**Cause.** The dispatcher kept both modes only if the conversion's port still existed. Otherwise the engine replaced the
mode at the grant, outside the write barrier.

**Fix.** The dispatcher always keeps both modes. For a destroyed queue it then confirms the grant, which waits for the
client's writes. A closed client keeps both until its release.

**Test.** `tests/regression/api/dead_process_exchange_overtakes_write.py` and
`terminated_process_exchange_ends_old_mode.py`.

**Cost.** A persistent lock of such a dead process becomes an orphan in PW.
