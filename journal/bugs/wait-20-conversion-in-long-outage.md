# WAIT-20: a conversion behind a write outlasts the bound of a disk outage

Class 3. **Found by** the audit's `submission_order` check: 14 conversions were overtaken by up to 4.2 s at the end of `long_disk_pause`.

**Symptom.** After 7.5 s without a lease, each pending request should get `retryable`. A conversion that followed a down-conversion of its lock
instead waited for up to 7.5 s more. The other nodes' requests were refused and submitted again meanwhile, and were served first.

**Cause.** The down-conversion waited for earlier writes, and the conversion waited behind it. `WriteBarrier` counted the bound from the call.
The first guess, that a node without a lease sends no requests, was wrong: the same node's other conversions were queued at once.

**Fix.** The bound of a deferred conversion counts from the lapse of the lease if that came first. Its outcome is `timeout` only once its own timeout has passed.
Within the bound it can still be overtaken, which is [ORDER-20](order-20-conversion-behind-write.md).

**Test.** `tests/regression/waits/conversion_behind_write_is_overtaken.py --long-outage`.

**Cost.** None.
