# DISK-121: stamps from before a reset by 0.4.0 refused the current storage

**Found by** a model-run tester.

**Symptom.** After a rollback, a reset and a second upgrade, the node exited.

**Cause.** That release leaves the voters' stamp files in place.

**Fix.** A voter derives the epoch of the latest reset from its fences, and discards earlier stamps.

**Cost.** None.

**Test.** `tests/regression/disk/upgrade_after_rollback_refuses_storage.py`, and the other cases of `pytest --bug DISK-121`.
