# ORDER-7: an unused prefetch conflicts, and a demoted holder reads no value

**Found by** an independent model's review of [the audit's journal](../audit.md), findings 16 and 24.

**The prefetch** has the cause, the fix and the tests of [ORDER-4](order-4-acknowledged-release.md#releases-that-no-master-saw).

**Cause of the invalid value.** A new master grants what its witness records allow, but only a restored lock brings the value. A demoted node
sends its requests before it restores its locks.

**Fix.** The master marks a demoted node's grant with `kValueUnrestored` if the value is invalid and a witness record may stand for a
copy. The node delays that grant until it has restored a lock on the name with a valid copy, which the grant then gets, or all its locks above NL.
A master that waited for the value was rejected: a paused node would delay other nodes' compatible requests. Those still read an
invalid value meanwhile, as the guarantees state.

**Tests.** `IsValidForDemotedHolderBeforeItsRestoration`. `order/demoted_holder_reads_invalid_value.py` showed the bug in one run of three.
The audit no longer permits it.

**Cost.** Such a grant waits for its node's restoration.
