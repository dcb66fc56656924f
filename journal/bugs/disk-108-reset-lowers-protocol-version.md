# DISK-108: `reset-voters` could lower the protocol version

**Found by** a model-run tester.

**Symptom.** Every node aborted at each start, on a prepared range lock.

**Cause.** The record had version 0, so the first joiner selected one.

**Fix.** That of DISK-100.

**Cost.** None.

**Test.** `tests/regression/disk/reset_voters_lowers_protocol_version.py`, and the other cases of `pytest --bug DISK-108`.
