# NODE-9: a thrashing period got a healthy node evicted

**Found by** an independent model's test of deadlocks and waits.

**Symptom.** With 20,000 blocking locks and 1,000 queued requests in one transaction, the node stalled for seconds and
was evicted.

**Cause.** Each poll scanned all blocking locks of the transaction once for each of its waits.

**Fix.** `WaitIndex` indexes the blocking locks in PR, PW and EX, so the test takes logarithmic time.

**Test.** `tests/regression/node/thrashing_poll_evicts_node.py`: the longest wait fell from 7 s to 0.01 s.

**Cost.** One set entry for each such lock.
