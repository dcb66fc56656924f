# LOCK-10: a witness discarded a failed node's records during another node's undrain

Found by a model-run test of 0.5.0. The failed node's EX locks were granted before its recovery.

An epoch that moves shards but ends no master restarts the registrations, and undoes no report. So the takeover's background work went on, the directory answered
`unknown` for each registered name, and `retain_records` took that for "no resource is needed".

**Invariant:** a witness record ends only on a definite answer. The background work waits for the registrations, and `unknown` there is a failed check.
A handler's list had used "no background work" to mean "complete". It now asks `is_up_to_date`, or it would have been answered early.

Cost: none.

Tests: `CancelledDrainTest.WitnessKeepsRecordWhileRegistrationsRestart`, with the planted bug `roles/records-end-before-registration`. `locks/undrain_discards_witness_records.py` shows the bug on 0.5.0,
but since the fix of LOCK-5 its `undrain` moves no shard. A model-run test passed it with the `undrain` of 0.5.0.
