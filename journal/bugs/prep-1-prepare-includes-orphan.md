# PREP-1: prepare includes orphan

A model-run tester found it. A prepare included the locks that its handle had orphaned, and its end destroyed them.

**Cause.** A handle had one group in the log for life, and the keeper set the global ID on all of it.

**Fix.** A prepare issues a new group, into which exactly its locks move. The handle uses that group once the prepare has succeeded. A label goes to both groups meanwhile.

**Cost.** None.

**Tests.** `PersistentIdentityTest.PrepareCoversNoEarlierOrphanOfItsHandle`, `prepared_model_test`, `tests/regression/prepared/prepare_includes_earlier_orphan.py`.
