# RBD-7: `exit` with an open node on Ceph crashed the process

**Found by** a model-run tester of the back ends.

**Symptom.** SIGSEGV or SIGABRT in 17 of 43 exits.

**Cause.** Ceph's static destructors ran while its threads still worked.

**Fix.** An exit handler, registered after Ceph's own, closes each client. Closing waits for the OSDs, so that alone still crashed in 10 of 10 exits during a stall.
After 2 s the handler therefore calls `rados_shutdown` under the blocked calls, and parks each thread that would use the client again: 0 of 10.
`_exit` after the timeout was rejected, since it would skip the application's handlers and still report its status.

**Cost.** `exit` takes up to 2 s longer. Exit handlers that were registered before `Node::open` find the node fenced. A reply that ends a stall during `rados_shutdown` itself can still race with it, by reading. 287 exits in which the stall ended 1.97 to 2.005 s after their start had no crash.

**Test.** `tests/regression/ceph/rbd_exit_with_open_node.py`, and `rbd_exit_during_stall.py`.

## The client's thread outlived the exit handler

**Found by** CI: `rbd_exit_with_open_node.py` had one SIGSEGV in 32 exits, with no stall. It repeated in 3 of 1,950 exits on a busy host.

**Wrong guesses.** Static objects that Ceph creates after the last registration of the handler: a trace of `__cxa_atexit` shows none. Closing the image with writes in flight: no core shows it.

**Cause.** All three cores have `OPENSSL_cleanup` in the exiting thread, and OpenSSL's destructor of thread-specific data in another. The client's thread left the list of clients as its last statement, which precedes those destructors.
A program that closed its node and then returned from `main` had the same race, and so had `interlock node`.

**Fix.** A second thread joins the client's thread, and only then removes the client. `std::notify_all_at_thread_exit` would not do, since it is itself such a destructor, in no defined order with OpenSSL's.

That race was real, but the crash remained, in 4 of 1,894 exits. By their IDs the threads in the cores were the node's own, which is [API-190](api-190-exit-frees-openssl-state.md).

**Cost.** One idle thread for each Ceph client.

**Test.** `rbd_thread_outlives_exit_handler.py` adds a slow destructor to that thread. It fails each time without the fix.
