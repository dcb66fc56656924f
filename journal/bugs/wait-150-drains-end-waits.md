# WAIT-150: a series of drains ended every long wait, without a fault

**Found by** a model-run tester. After 20 s of drains and undrains on links of up to 60 ms, 6,000 requests that were queued behind a healthy holder had failed with `retryable`. 0.5.0 has it.
That breaks the promise that such a wait has no bound: no node had failed, and every rebuild had finished.

**Cause.** `StallMonitor` took each rebuild that one of its checks saw for a failure, and failures less than 2 s apart for one. After 7.5 s, any try-lock's `conflict` then ended all requests older than 8.5 s.

**Fix.** A rebuild counts as a failure if a member was evicted, a master ended without a handover, or it has delayed requests for 2 s without a break. It then counts from the start of that delay, so the 10 s bound stays.
A node that is demoted as slow during such a series is still a failure.

**Test.** `SlowLinkHandoverTest.SeriesOfDrainsEndsNoWaitForHealthyHolder`.
