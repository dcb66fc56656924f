# DL-9: other exceptions to the 2 s bound (open)

**Found by** an independent model's review of the manual and the journal. `deadlock/cycle_through_paused_node.py` shows one.

**That case has no fix while the silent node remains a member.** The others cannot tell a paused node whose request still waits
from a partitioned one that has cancelled it. A victim would be false in the second case.

The other cases (400,000 waits, an undelivered new lock, many overlapping faults) were neither reproduced again nor attempted.
