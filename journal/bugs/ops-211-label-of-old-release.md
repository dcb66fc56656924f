# OPS-211: a node of 0.5.0 with a host label was never fenced

A model-run tester found this before the release. A labelled node was rolled back and failed. No new member ran its agent, so its locks never ended.

**Cause.** 0.5.0 joins with the hash of the bare address, which new members took for options without a label.

**Fix.** A member that has seen the incarnation with a protocol range below 9 ignores the label in the fence's first attempt, and keeps those options for its retries.
A mark on unlabelled joins was rejected, since 0.5.0 would then replace no node's fence after a rollback.

**Cost and limits.** Later attempts may follow a replacement of the host, so they stay strict. If the first runner departs, or no member has seen the incarnation, the fence needs `confirm-fence`.
If a new host takes the address before the first attempt, its options are used, as in 0.5.0.

**Tests.** `pytest --bug OPS-211` and `IgnoresHostLabelOnlyInFirstAttemptOnOldRelease`.
