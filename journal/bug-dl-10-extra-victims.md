# DL-10: dense cycles lose more requests than necessary (open)

**Found by** an independent model's review of the manual and the journal. [Dense deadlocks](deadlock-dense.md) has the
observations.

**Exactly one victim per cycle is not always possible.** If each of three requests waits for the other two, two must end, and
those two form a cycle. The smallest set of victims is a minimum feedback vertex set, which is NP-hard to find.

That a later round's victim can make an earlier one redundant may be avoidable. It was not attempted, and has no test.
