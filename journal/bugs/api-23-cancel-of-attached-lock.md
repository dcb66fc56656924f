# API-23: `cancel_requests` missed an attached lock

**Found by** an independent model's test of the known issues.

**Symptom.** Its grant kept waiting for the lease.

**Cause.** Only the engine knew of attachments, and it had already ended the request.

**Fix.** The client's transaction lists its attached locks, and records a cancel for each.

**Test.** `tests/regression/api/cancel_after_attach.py`.

**Cost.** None.
