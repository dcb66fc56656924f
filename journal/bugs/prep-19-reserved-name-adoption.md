# PREP-19: reserved name adoption

A model-run tester found it. After `finalize`, a prepared lock with a reserved name could not be adopted.

**Cause.** The reservation also applied to adoptions of orphans.

**Fix.** They are exempt. No lock of the engine is persistent, so they cannot take one.

**Cost.** None.

**Tests.** `tests/regression/prepared/finalize_blocks_adoption_of_reserved_name.py`.
