# CLIENT-37: more deadlocks through child tasks were missed

Class 2. An independent model's test of the clients found it.

**Effect.** Four forms lasted over 8 s: a child inside a block of a transaction's lock, a block that the parent entered between two waits, two parents
on one client, and `as_completed` on Python 3.13.

**Cause.** The client assigned whole scopes, once, and rotated all of them at the same instant. It did not recognize the callback of Python 3.13.

**Fix.** Each update computes the members that each group must have, and sends the difference. Each scope has its own random turns.

**Test.** The `missed_*` scenarios of `tests/regression/clients/task_deadlocks.py`. CI has no Python 3.13, so that version was run separately.

**Cost.** An update visits each member of each assigned scope.
