# NODE-40: failing requests on a hot table get its master evicted

**Found by** an independent model's test of the core, as demotions.

**Symptom.** 8,000 try-locks with `NOTIFY` demoted the master of 40,000 holders, and evicted that of 200,000.

**Cause.** Each one visited every holder, although all had been notified. So did each request that was queued alone and then cancelled.

**Fix.** Holders join their list at its end, and each records the mode for which the list is notified up to it. A request visits only the rest.
The first request still visits every blocker in one step.

**Test.** `tests/regression/node/refused_requests_evict_master.py`. `NotifiesHoldersThatEarlierRequestsHaveOmitted` checks that no notice is skipped.

**Cost.** None.
