# DL-107: with unequal victim costs, one cycle has two victims

**Open.** **Found by** a model that tested the fix of DL-100. 0.5.0 has it too.

**How it shows.** Two sessions hold a table in CW, and each waits for a row of a DDL transaction, which then requests the table in EX. The victim costs are 0 for the first session, 1 for DDL and 2 for the second session.
In 18 of 30 trials, the first session and then DDL were cancelled. With equal costs that happened in none.

**Cause,** by reading. The preference for the request that closed the cycle yields to a lower cost. A round that sees only the first cycle takes the session. The next round takes DDL, the cheaper request of the second cycle.

**Left to try.** Once a cycle has lost another request than its closing one, spare the closing request in the cycles that it closed at the same time. Or wait for its blocking notices whenever the cost overrules the preference.

**Test.** `tests/regression/deadlock/late_notice_causes_second_victim.py --costs`, which is expected to fail.
