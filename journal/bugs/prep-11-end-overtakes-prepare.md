# PREP-11: end overtakes prepare

A model-run tester found it. An end by ID reported an unknown ID, and the prepare of a lost connection then took effect.

**Cause.** Nothing ordered the two nodes' messages to the keeper.

**Fix.** Before that answer, every member finishes its prepares of the ID. That alone left 12 of 1,000 in the race without a fault, since the socket's thread had not passed the command on. So a node also cancels a prepare that was called before the end arrived, and the socket starts none for a closed connection. A rollback at the close was rejected, since it would end locks that were persistent before. So was a lasting refusal of the ID, which breaks an end that precedes a prepare.

**Cost.** Needs protocol version 9. An end by an unknown ID waits for every member. A prepare costs a clock read, and on the socket one `poll`. A listing still does not wait for a prepare in flight.

**Tests.** `PersistentIdentityTest.EndByUnknownIdAwaitsPrepareInFlight`, `tests/regression/prepared/end_by_id_overtakes_prepare.py`.
