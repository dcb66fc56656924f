# REC-8: a large registry prevents every join

**Found by:** an independent model's test of recovery and orphans.

**Symptom:** Beside 256 MiB of persistent locks each join failed, and the joiner evicted their stalled keeper.

**Cause:** One engine call encoded and sent the whole snapshot. Repeated ends had no bound either.

**Fix:** Both are transfers of acknowledged parts, with at most 1,024 entries in flight. The owner's concurrent changes
apply to the incomplete copy, and no barrier passes at a member that is receiving a transfer.

**Test:** `tests/regression/recovery/large_registry_prevents_join.py`, `RegistryTransferTest`, `PersistentLockRegistryTest`.

**Cost:** One round trip for each 1,024 entries, and peer protocol version 4.
