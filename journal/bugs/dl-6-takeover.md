# DL-6: a cycle between survivors waited for the dead master's lease

**Found by** an independent model's test of deadlocks and waits.

**Symptom.** After a takeover, a cycle of a conversion and a new request lasted 4.6 s, until the failed node's lease
expired.

**Cause.** While a resource may lack requests, new ones get positions from a reserved range. A conversion reported a
higher `first_waiter_sequence`, so the graph took such a request for one whose grant is in flight.

**Fix.** A conversion reports no such sequence while the resource may lack requests, not only while it is frozen.

**Test.** `tests/regression/deadlock/takeover_hides_deadlock.py`.

**Cost.** None.
