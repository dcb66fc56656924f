# DL-107: with unequal victim costs, one cycle had two victims

**Found by** a model that tested the fix of DL-100. 0.5.0 has it too.

**How it showed.** Two sessions hold a table in CW, and each waits for a row of a DDL transaction, which then requests the table in EX. The victim costs are 0 for the first session, 1 for DDL and 2 for the second session.
In 18 of 30 trials, the first session and then DDL were cancelled. With equal costs that happened in none.

**Cause.** The preference for the request that closed the cycle yields to a lower cost. A round that saw only the first cycle took the session. The next round took DDL, the cheaper request of the second cycle.

**Fix.** The resolver [spares the survivors](../deadlock-survivors.md) of a broken cycle on each cycle that existed by then. The victims are now DDL alone, or both sessions. It needs protocol version 9.

**Cost.** The second session can lose although it has the highest cost. The history check's `deadlock_lowest_cost` therefore accepts a cheaper request that may be a survivor.

**Tests.** `SecondVictimTest`, the simulator's deadlock check, `deadlock/late_notice_causes_second_victim.py --costs`, and the planted bugs `deadlocks/survivor-is-not-spared` and `deadlocks/survivors-end-with-their-term`.
