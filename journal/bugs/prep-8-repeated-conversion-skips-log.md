# PREP-8: repeated conversion skips log

A model-run tester found it. A repeated down-conversion was acknowledged before the log had the first.

**Cause.** A conversion to the held mode published nothing.

**Fix.** An acknowledged conversion of a persistent lock waits behind the node's pending changes.

**Cost.** One durable write in that case.

**Tests.** `PersistentIdentityTest.RepeatedDownConversionAwaitsLog`, `tests/regression/prepared/repeated_conversion_skips_lock_log.py`.
