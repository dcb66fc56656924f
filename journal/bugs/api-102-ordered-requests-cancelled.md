# API-102: a pause of the node cancelled half of an ordered call

**Found by** a model-run tester.

**Symptom.** 524 of 1,000 requests for free names ended as `cancelled`.

**Cause.** The node took a request's predecessor from its session, and a call continues in another session when its ring
is full.

**Fix.** The port keeps the predecessor. A call has one port, and holds its queue's mutex.

**Test.** `tests/regression/api/ordered_requests_cancelled_in_node_pause.py`.

**Cost.** None.
