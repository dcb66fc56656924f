# OPS-110: after the replacement of a host, the agent fenced the wrong one

**Found by** a model-run tester of the operator's procedures.

**Symptom.** A live holder's lock moved. A pending fence of the old host was retried with the new host's options. Or the runbook left the old options in place for the new host.

**Cause.** Options were read by node ID at each attempt, whatever the address of the incarnation. The runbook had no step for them.

**Fix.** An attempt reads the options only while the configuration file gives the node the incarnation's address. Otherwise it uses those that it read for that address, or does not start.
Freezing the options at the eviction was rejected, since an operator must be able to correct a password.
For the second case, the runbook has a step, and [OPS-120](ops-120-stale-fence-options.md) refuses its omission.

**Cost.** A fence of an incarnation whose address no member's file has needs `confirm-fence`. That includes a record that was restored from another cluster, or from before the node's move.
A model-run tester met the latter. Fencing the configured address instead was rejected: the old host may have hung with the disk, and been replaced afterwards.

**Test.** `tests/regression/operations/replaced_host_is_not_fenced.py`.
