# LOCK-4: a PW range of `acquire_all` recalled no CR delegation

Found by a model-run test of 0.5.0, without a fault. The delegation went on handing out a value that the range's holder had invalidated.

`can_reserve_range` had a rule of its own, which assumed that a range cannot affect the value. It now asks `LockQueues::needs_recall`, as every other request does. A refused reservation
becomes an ordinary request, which recalls.

Test: `locks/reserved_range_keeps_stale_value.py`.
