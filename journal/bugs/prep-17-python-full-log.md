# PREP-17: python full log

A model-run tester found it. After a full log had refused a prepare, a Python block orphaned its persistent locks.

**Cause.** `TryAgainError` never counted as a refusal.

**Fix.** It does with the cause `limit`.

**Cost.** None.

**Tests.** `tests/regression/prepared/python_refused_prepare_leaves_orphan.py`.
