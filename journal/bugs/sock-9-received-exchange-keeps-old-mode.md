# SOCK-9: a client that had read its grant kept both CW and PR

**Found by** a model-run tester.

**Symptom.** A compatible waiter stayed queued until the client read again.

**Cause.** The server confirmed the exchange once the client had read all output, and a later notice was unread.

**Fix.** Later output waits in the server until the client has read the write that has the grant. Comparing offsets is
impossible: for a Unix socket, `SIOCOUTQ` counts buffer memory, not bytes.

**Test.** `tests/regression/clients/received_exchange_keeps_old_mode.py`.

**Cost.** Output that follows such a grant can wait for one poll of the server. A client that stops reading in the
middle of that write still keeps both modes.
