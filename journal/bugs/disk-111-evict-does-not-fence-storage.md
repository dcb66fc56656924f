# DISK-111: with voters, `evict` reported a fence that the storage lacked

**Found by** a model-run tester.

**Symptom.** A write of the evicted node succeeded after "Evicted and fenced".

**Cause.** The command opened only the arbiter.

**Fix.** It runs the data fence, or waits for the members' fence, and otherwise exits with 1. `reset-voters` fences the
storage too, and says so if it could not.

**Cost.** On a SAN, or without access to the storage, `evict` waits for the members.

**Test.** `tests/regression/disk/evict_does_not_fence_storage.py`, and the other cases of `pytest --bug DISK-111`.
