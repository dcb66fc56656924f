# OPS-120: a replaced host's fence options were used for its successor

This is the second case of [OPS-110](ops-110-wrong-host-fenced.md), found by a model-run tester. The operator changed a node's address and not its options. The agent later rebooted the old host, and the locks of the running new host moved.

**Cause.** Nothing tied an options file to a host. For the same reason, a new host under the old address could replace the old host's fence by its own unfencing.

**Fix.** Options count for a host only with evidence for that host: the operator's label with its address and machine ID, or its own file that says it is the node's first.
The incarnation's label is part of its `address_hash` in the record, and a member runs only options with the same label.
**Invariant:** missing evidence causes a refusal. The record can only waive the label, by proving that the node has never joined.

**The failed design** (b8ea0e5c, 240b6dc9) kept digests of the options of a node's last eight hosts in the record, and refused those. It needed evidence to refuse, so each gap was a double grant:
a second move, a new host under the old address, a move before `upgrade finalize`, a lost record, and an old confirmation that became valid again. It also guessed which options select a host. It is deleted, with its field of the record.

| Rejected option | Reason |
|---|---|
| A label in every options file | No node of 0.5.0 with a fence agent would start after its upgrade. |
| A test that the target is silent after the agent | A hung host is silent too, and `fence_scsi` leaves it running. |
| The DMI UUID in place of the machine ID | Only root can read it, and the unit has another user. |
| `interlock admit` as the confirmation | It says nothing about each member's copy of the file. |

**Cost.** Each replacement needs the label on every host, and so do a renumbering, a new machine ID, a lost state directory, and a node that is added after 256 events.
A member whose copy lacks the label shows that only at the node's first failure. After a crash of a labelled node and a rollback to 0.5.0, its restart does not replace the fence, since that release computes another hash.

**Not detected.** [OPS-170](ops-170-unlabelled-edit.md), a wrong label, and a host that has both the address and the machine ID of its predecessor, as after a move of the system disk.
The first start of this release takes the state files of 0.5.0 as proof of a first host, unless the record [contradicts them](ops-210-former-host.md), so it does not check a move before the upgrade.

**Tests.** `pytest --bug OPS-120`, `LocalHostTest`, and `NamesHostLabelOfIncarnationToItsFenceAndToItsSuccessor`.
