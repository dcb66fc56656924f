# API-192: an exiting node evicts a healthy joiner (open)

**Found by** a model-run tester, in the fix of [API-190](api-190-exit-frees-openssl-state.md). Before that fix the exiting process crashed instead, so the fix stays.

**Cause.** The node refuses each handshake, but remains a member, and wins the partition against the joiner until its process ends.

**Left to try.** Let a node leave once it has refused a member's handshake for that reason.

**Test.** `tests/regression/api/exiting_node_evicts_joiner.py`, expected to fail.
