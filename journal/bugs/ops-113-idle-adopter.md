# OPS-113: `idle_transaction_timeout_ms` killed the command of `adopt-prepared`

**Found by** a model-run tester of the operator's procedures.

**Symptom.** A command that outlasted the timeout got SIGKILL.

**Cause.** The supervisor only read the lease, which is no call.

**Fix.** Each poll also makes a call on an empty queue, which never blocks.

**Cost.** None.

**Test.** `tests/regression/operations/idle_timeout_kills_adopter.py`.
