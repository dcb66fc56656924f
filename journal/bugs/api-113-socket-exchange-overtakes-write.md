# API-113: on the socket, a conversion from CW to PR ended CW ahead of a write

**Found by** a model-run tester.

**Symptom.** An unguarded connection sent `DISK.WRITE` while its `ASYNC` conversion was queued. Another node got PR, and
saw the write land.

**Cause.** The server confirmed the exchange as soon as the client had read the grant. It orders its clients' writes by
itself, outside the write barrier, and this path did not.

**Fix.** It confirms only while the connection has no disk operation and no unprocessed input, which could be such a
write.

**Test.** `tests/regression/clients/socket_exchange_overtakes_write.py`.

**Cost.** See also SOCK-14, which narrowed the rule. A client that pipelines without a pause keeps both modes until its input is drained.
