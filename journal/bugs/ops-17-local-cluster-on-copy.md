# OPS-17: `interlock cluster` never started on an accepted copy

**Found by.** An independent model's test of the operator's tools, before the release of the change that caused it.

**Symptom.** After the directory was copied, or a lost image was restored, the command never printed `ready`.

**Cause.** It started the other nodes only after node 0 had joined, and node 0 waits for them on a copy ([DISK-8](disk-8-two-copies.md)).

**Fix.** It starts them after 5 s at the latest.

**Test.** `tests/regression/operations/local_cluster_never_starts_on_accepted_image.py`, also with `--lost`.

**Cost.** Such a start takes 5 s longer, and any node may become the oldest member.
