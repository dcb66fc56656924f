# DISK-29: 64 runs erased the record of a move

**Found by.** An independent model's test of the operator's tools.

**Symptom.** After 70 failed starts on a clone at another address, a node did not wait there, and two nodes held EX.

**Cause.** The run of the move was ignored once the history had dropped it.

**Fix.** The oldest listed run then stands for it.

**Test.** `tests/bugs/operator/failed_starts_erase_relocation.py`.

**Cost.** On an image that was ever moved, a node that has missed 64 runs waits as after a move.
