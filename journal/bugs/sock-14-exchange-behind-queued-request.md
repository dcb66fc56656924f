# SOCK-14: the fix of API-113 caused a false deadlock

**Found by** a model-run tester.

**Symptom.** An unguarded connection had read its grant of PR, and had a command pipelined behind a queued `LOCK`. It
kept CW, although it had sent no write.

**Cause.** The server took any unprocessed input for a possible write.

**Fix.** Only input that contains `DISK.WRITE` delays the confirmation. The commands of a `MULTI` block stay in that
input.

**Test.** `tests/regression/clients/read_exchange_blocks_behind_queued_request.py`.

**Cost.** Input beyond the server's read-ahead still counts as a possible write.
