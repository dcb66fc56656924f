# PREP-4: interrupted prepare hides lock

A model-run tester found it. After a crash inside a prepare, a handler's adoption of CW ended another transaction's persistent lock.

**Cause.** The master took its flag as proof that the log has the lock, so it saw no plain lock that the handler could mean.

**Fix.** Any second retained CW makes an adoption by name plain. A count from the keeper would keep more replacements, but needs a new field, and an outdated record can mask a plain lock in it.

**Cost.** With two retained CW locks on a name, both persistent, an adoption by name leaves both as orphans. A joined transaction still replaces its own.

**Tests.** `PersistentIdentityTest.LockOfInterruptedPrepareMakesAdoptionAmbiguous`, `prepared_model_test`, `tests/regression/prepared/interrupted_prepare_hides_plain_lock.py`.
