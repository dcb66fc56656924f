# DISK-104: `evict` raised reverted voters past the stamps

**Found by** a model-run tester.

**Symptom.** The next node accepted the voters, and a member that they had forgotten overwrote its write.

**Cause.** Commands checked nothing, and a join compared only the order of two positions.

**Fix.** `RecordClient` changes the record only beside a renewing member or after `verify_freshness`. That also refuses
a stamp whose writer the voters neither list nor fence.

**Cost.** A command waits for one heartbeat, up to 50 ms by default. Without a running member it needs access to the
storage.

**Test.** `tests/regression/disk/command_hides_reverted_voters.py`, and the other cases of `pytest --bug DISK-104`.
