# OPS-27: after an upgrade, no version could keep an absent node out

**Found by.** An independent model's test of the upgrade from 0.2.0.

**Symptom.** On a moved image, the new nodes waited for `evict --keep-out`. The new command refused because of the old members in the record, and the old one could not use the new service.

**Cause.** Only a join removed the stopped members of an incompatible version, and it waited for the keep-out.

**Fix.** `evict --keep-out` evicts them first, if none answers as a member or as another version, and none writes a heartbeat for the suspicion timeout.
An independent model's review showed that a mistyped node ID did so too. The node must now be configured.

**Test.** `test_keep_out_evicts_stopped_members_of_an_incompatible_version`.
