# RANGE-2: range conversions ahead of range waiters took cubic time

**Found by** a model-run tester.

**Symptom.** Without a fault, 1,500 conversions ahead of 1,500 waiters evicted the master, and then its successor.

**Cause.** Each conversion reported every waiter that it overlapped, and each report visited every overlapping conversion to find the last
one.

**Fix.** A tree of the conversions, ranked by descending position, gives the last one in one search. A conversion moves the waiters that it
overtakes to another tree, where no later conversion visits them, and the master reports one slice of them in each iteration. The resolver
already treats a waiter's report as a lower bound, so the delay equals that of a slow link.

**Cost.** A queued range conversion is in a second tree. Conversions that arrive one at a time still cause one report for each overlapping
waiter, but in bounded steps.

**Test.** `tests/regression/ranges/range_conversions_evict_master.py`, `RangeWorkTest.ConversionsCauseOneReportForEachWaiter`.
