# NODE-25: a demotion during a recovery blocks unrelated names

Class 2, open. The script of NODE-10 found it, when its load got a survivor demoted.

**Effect.** A request for a name of that survivor waited 4.85 s and got `retryable`.

**Cause.** Probably the new master freezes those names, since only the demoted one knows their retained locks. No fix has been attempted.

**Tests.** `tests/bugs/recovery/demotion_blocks_unrelated_name.py`, and NODE-10's script with demotion. They are expected to fail.
