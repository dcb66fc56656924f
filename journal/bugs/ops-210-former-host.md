# OPS-210: a former host with state files counted as the node's first

A model-run tester found this before the release. A node moved under 0.5.0, and moved back after the upgrade with unchanged options. The agent rebooted the other host, and two clients held an EX lock.

**Cause.** Any host with the node's state files and no host file became a first host, at any later time. The record forgot a node's address at a clean leave.

**Fix.** Such a host is `unverified` in its host file. A clean leave keeps the host fence, as `fenced` with incarnation number 0, which 0.5.0 reads too.
An unverified host needs a label if that entry has another address or a label, or if the upgrade is finalized.

**Cost and limits.** A node that has failed under 0.5.0, and returns only after `upgrade finalize`, needs a label. So does one that has lost only its host file.
A clean leave under 0.5.0 or without an agent leaves no entry, so a move directly after it is not checked. Nor is one to a former host with the same address before finalization.

**Tests.** `pytest --bug OPS-210`, `LocalHostTest`, and `KeepsAddressOfIncarnationThatLeftWithNoWriteLock`.
