# DISK-109: `reset-voters` and `accept-image --format` finalized an upgrade

**Found by** a model-run tester.

**Symptom.** The nodes of the previous release exited.

**Cause.** That of DISK-108.

**Fix.** That of DISK-100.

**Cost.** None.

**Test.** `tests/regression/disk/reset_voters_finalizes_upgrade.py`, and the other cases of `pytest --bug DISK-109`.
