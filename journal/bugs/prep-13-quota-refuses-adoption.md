# PREP-13: quota refuses adoption

A model-run tester found it. The quotas refused adoptions, and the orphan's own waiters could fill them.

**Cause.** The client checked the lock quota, from which only the engine exempted adoptions. Nothing exempted the transaction.

**Fix.** Neither quota applies to an adoption, or to the transaction that adopts a prepared one.

**Cost.** None.

**Tests.** `PreparedQuotaTest`, `tests/regression/prepared/adoption_refused_at_quota.py`.
