# DL-11: a thrashing period can end a deadlock with `retryable` (open)

**Found by** an independent model's review of the manual and the journal.

**Cause.** `Admission` refuses chained transactions every millisecond from local state, and does not know which of them are on a
cycle.

**No fix was attempted,** and there is no test. The resolver would have to choose the refusals among the confirmed requests
outside cycles.
