# DL-9: other exceptions to the 2 s bound (open)

**Found by** an independent model's review of the manual and the journal. `deadlock/cycle_through_paused_node.py` shows one.

**That case has no fix while the silent node remains a member.** The others cannot tell a paused node whose request still waits
from a partitioned one that has cancelled it. A victim would be false in the second case.

**The other cases** have had no attempt:

- 400,000 waits. On a busy host, `deadlock_benchmark` took 4 to 8 s for them, and 0.4 s for 40,000, one per session of the
  requirements. The time is about linear, so a faster detector only moves the limit. [Parts](../deadlock-size.md) have
  moved it for separate cycles, but not for one connected component.
- A conversion behind an undelivered new lock. Reporting that grant as a hold [can cause a false victim](../simulator.md), since a
  demotion can void it.
- Many overlapping faults. They were not reproduced again.
