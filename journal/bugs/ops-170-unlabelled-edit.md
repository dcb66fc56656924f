# OPS-170: an edit without a label redirects a fence (open)

Found by a model's review of the fix of [OPS-120](ops-120-stale-fence-options.md).

**Symptom.** The fence of a hung host is pending. The operator keeps the address, points the options at the successor, and does not change the label. The retry reboots the successor, and the hung host's EX moves.

**Cause.** That edit looks like the correction of a wrong controller address, which a pending fence must accept.

**Not built.** Options that are frozen at the join would turn each rotated password or renumbered controller into a fence that waits for an operator. A digest of only the options that select a host has [failed before](ops-120-stale-fence-options.md).

**Test.** `operations/unlabelled_edit_redirects_pending_fence.py`, which is expected to fail.
