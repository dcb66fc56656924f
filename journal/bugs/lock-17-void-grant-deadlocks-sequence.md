# LOCK-17: two persistent `acquire_all` calls could deadlock after a master's crash

Found by a model-run test of 0.5.0. A persistent sequence advances when a grant is published, before its delivery, so that its grants share one write. On a demoted node that grant is void if its master ends. The call then waited for its first name
again while it held the second, and one of two such calls got `deadlock`.

**Fix.** A request that has resumed its successor never waits again. It is sent to the new master as before, but is on no cycle, and fails with `retryable` if that master queues it.

**Rejected.** Advancing only at the delivery on a demoted node. That costs a write for each lock, and leaves a demotion between the grant and its delivery, after which the later grants may be delivered already.

**Cost.** The call gets `retryable` in that rebuild, even if the request ahead of it belongs to no such call.

Tests: `VoidSequenceGrantTest` and `locks/void_grant_deadlocks_acquire_all.py`.
