# OPS-101: an idle SQLite connection made `quiesce` time out

**Found by** a model-run tester.

**Symptom.** The command waited for all of `--wait`, while every statement got `SQLITE_BUSY`.

**Cause.** It counted the NL locks of the connection's cache, which nothing asks it to release.

**Fix.** A node that refuses new locks also refuses conversions from NL. Such locks then protect nothing, and do not
count.

**Test.** `tests/regression/operations/quiesce_never_ends_with_sqlite.py`.

**Cost.** A quiesced node refuses a conversion from NL outside a transaction.
