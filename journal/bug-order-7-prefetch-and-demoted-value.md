# ORDER-7: an unused prefetch conflicts, and a demoted holder reads no value (partly fixed)

**Found by** an independent model's review of [the audit's journal](audit.md), findings 16 and 24.

**The prefetch** has the cause, the fix and the tests of [ORDER-4](bug-order-4-acknowledged-release.md#releases-that-no-master-saw).

**The value is still open.** A new master grants what its witness records allow, but only a restored lock brings the value. A demoted node
sends its pending requests before it restores its locks, so they can read an invalid value, though never a stale one.
`core/demoted_holder_reads_invalid_value.py` showed it in one run of three.

**No fix was built.** A master that waits for the value would let a paused node delay compatible requests. A requester could restore a
name's locks before it sends a request for it, but it has an index by name only after a scan of all its locks.
