# API-28: `exit` with an open node crashed

**Found by** an independent model's test of host conditions.

**Symptom.** About 1 run of 100 ended with SIGSEGV in `gnutls_handshake`.

**Cause.** The destructor of GnuTLS freed its global state while the disk thread used it.

**Fix.** The disk client takes a reference to that state, and never releases it.

**Test.** `tests/regression/api/exit_with_open_node.py`.

**Cost.** None.
