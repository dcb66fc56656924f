# PREP-5: conversion during prepare

A model-run tester found it. A persistent conversion during an unanswered prepare was granted without the log, and the refusal removed its persistence.

**Cause.** The prepare sets `is_persistent` before the log has the lock.

**Fix.** Such a lock is provisional until the outcome. A persistent request for it is refused, and the client does not learn the flag.

**Cost.** That request gets `invalid_argument`.

**Tests.** `PersistentIdentityTest.RefusesPersistentConversionDuringPrepare`, `prepared_model_test`, `tests/regression/prepared/refused_prepare_undoes_persistent_grant.py`.
