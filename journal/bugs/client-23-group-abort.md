# CLIENT-23: the abort of a group sent no push

Class 3. An independent model's test of the clients found it.

**Effect.** `interlock abort` of the transaction that `LOCK.QUERY` shows for grouped locks cancelled the request, and sent no `abort`.

**Cause.** A group's transaction had no notice queue.

**Fix.** It has one, and a context with the group's number. A group that is a part of the connection's transaction adds no second push.

**Test.** `tests/regression/clients/abort_of_lock_group_sends_no_push.py`.

**Cost.** None.
