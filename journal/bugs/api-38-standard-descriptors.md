# API-38: a diagnostic was written into an attachment

**Found by** an independent model's test of the clients.

**Symptom.** With descriptor 2 closed, an error message of SQLite ended another connection's attachment.

**Cause.** The library's socket or shared memory got the number of a closed standard descriptor.

**Fix.** `open` and `attach` first open `/dev/null` as each closed one. The SQLite extension, which uses only the public
API, does the same for its own files.

**Test.** `ClosedStandardDescriptorIsNotReused`, and `tests/regression/api/attachment_on_standard_descriptor.py`.

**Cost.** None.
