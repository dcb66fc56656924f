# REC-60: on a full log, a change of a label succeeded without being stored

The call waited for a barrier behind the label's request, and nobody read that request's outcome. The acknowledgement now belongs to the request itself,
which also deletes the barrier call (`await_lock_log`).

The keeper counted the whole new label against the capacity, so a full log refused even a shorter one. It now counts the growth.
Reserving 255 bytes for each group would make every change succeed, but costs more than a typical group's locks.

Test: `FullLogTest.RefusesLongerLabelAndStoresShorterOne`.
