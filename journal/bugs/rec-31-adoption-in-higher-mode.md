# REC-31: a handler's adoption in a higher mode fails, or leaves incompatible orphans

**Found by** an independent model's test of the core.

**Symptom.** In its joined transaction, the adoption of a persistent CW in EX got `conflict` unless the name's master had failed.
If it succeeded and the handler died, the name had an EX orphan beside another transaction's CW, and neither could be adopted.

**Cause.** The master accepted only modes that a retained lock covers. The replacement ignored the other persistent locks.

**Fix.** The master also accepts an adoption that identifies its lock by the transaction. A higher mode replaces no persistent lock
while it conflicts with another one.

**Test.** `tests/regression/recovery/higher_mode_adoption_conflicts.py`, `incompatible_orphans.py`.

**Cost.** In that case the adoption is plain, and the persistent lock becomes an orphan in its own mode.

**Review.** A model's test showed that a CR delegation then returned a stale value as valid. The master now recalls it and refuses
the adoption (`higher_adoption_leaves_stale_value.py`). That refusal was [REC-36](rec-36-adoption-beside-delegation.md).
