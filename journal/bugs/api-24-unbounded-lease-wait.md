# API-24: a conversion ignored its timeout after unpolled grants

**Found by** an independent model's test of the known issues.

**Symptom.** It had no outcome while the lease had lapsed.

**Cause.** A chain of unreceived grants could neither fail nor be handed over.

**Fix.** [The invariant of pending requests](api-1-stale-mode.md) leaves no such chain.

**Test.** `tests/regression/api/unbounded_lease_wait.py`.

**Cost.** That of API-1.
