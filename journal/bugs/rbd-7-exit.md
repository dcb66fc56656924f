# RBD-7: `exit` with an open node on Ceph crashed the process

**Found by** a model-run tester of the back ends.

**Symptom.** SIGSEGV or SIGABRT in 17 of 43 exits.

**Cause.** Ceph's static destructors ran while its threads still worked.

**Fix.** An exit handler, registered after Ceph's own, closes each client. Closing waits for the OSDs, so that alone still crashed in 10 of 10 exits during a stall.
After 2 s the handler therefore calls `rados_shutdown` under the blocked calls, and parks each thread that would use the client again: 0 of 10.
`_exit` after the timeout was rejected, since it would skip the application's handlers and still report its status.

**Cost.** `exit` takes up to 2 s longer. Exit handlers that were registered before `Node::open` find the node fenced. A reply that ends a stall during `rados_shutdown` itself can still race with it.

**Test.** `tests/regression/ceph/rbd_exit_with_open_node.py`, and `rbd_exit_during_stall.py`.
