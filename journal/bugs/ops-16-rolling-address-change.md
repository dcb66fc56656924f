# OPS-16: a rolling restart never finished after two addresses had changed

**Found by** an independent model's test of the runbooks.

**Symptom.** After the first node's restart, `until interlock status` waited forever.

**Cause.** `status` compared the address with which a member had started to the others' files, and called any difference the
problem `address_mismatch`. Only the next restart could end it.

**Failed attempt.** A runbook that allowed one address at a time narrowed the promise.

**Fix.** A node also reports its own address in its current file. If all files agree, the difference is the warning `config_drift`,
like any setting that awaits a restart.

**Test.** `tests/regression/operations/rolling_port_change_never_finishes.py --one-edit`.

**Cost.** One appended field in the status report.
