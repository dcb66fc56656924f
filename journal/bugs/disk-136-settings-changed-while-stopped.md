# DISK-136: `reset-voters` lost the settings that were changed while no node ran

A model-run tester named it as a lead after the fix of DISK-100.

**Cause.** Only nodes copied the settings to the storage, and the command did not wait for that. A change with all nodes stopped, or beside members that could not stamp, existed only on the voters.

**Fix.** **Invariant:** a confirmed change of the lockspaces or of the protocol version is on the storage. `lockspace` and `upgrade finalize` wait until the voters have a stamp of the change, and otherwise write a slot themselves, after the comparison.
Settings that are newer than the record now show reverted voters, as a stamp does, and a reset skips their epoch too.

| Rejected slot | Reason |
|---|---|
| That of a stopped node | The node may start during the write. Its stamp would be lost, and every node would refuse the storage. |
| A 65th | The stamp area has no room, and a further area would have to be added to each backend, the backup and the restore. |

So the command takes one of the eight highest unused IDs, by the revision, and keeps a stamp that a removed node has left there.

**Side effects.**

| Case | Behaviour |
|---|---|
| Running members, and a host without the storage | The command needs only the voters, as before. |
| No member stamps, and the command cannot write | It exits with 1, says that the change is in effect, and a repetition stores it. It used to succeed. |
| Members of 0.5.0 | Their stamps have no settings, so a reset without a running node refuses, as since [DISK-130](disk-130-reset-uses-outdated-settings.md). |
| A rollback | 0.5.0 reads only the stamp of a slot, and the command leaves that unchanged. |

**Cost.** One more read of the voters, and up to three renewal intervals if the record lists members that have crashed.

**Tests.** `disk/reset_voters_drops_lockspaces.py --stopped --late-change`, also with `--san`, `ceph/rbd_restore_lifts_permissions.py --late-change` for a restore, which had the same loss, and the tests of `test_voter_stamps.py` with `stopped_cluster` in their names.
