# The audit reported a void grant as overtaking

A fault of the checker. **Found by** CI, in one run of `test_short_audit_finds_no_violation` on a slow host.

**Symptom.** Node 3 recorded the grant of a new EX request 10.2 s after its `queued` event, and 15 ms after node 0 had queued a conversion.
The seed pauses node 3 for 10 s, and it is evicted after 3 s.

**Cause.** The client times each event when it handles it. That pause begins during the first burst of grants after a restart, so on a slow host
it often interrupts a batch that was polled under a valid lease. The rest of the batch is then timed after the eviction.
The recording from CI is lost, but two of two runs with 27% of each CPU taken away had such grants, one of them for the same kind of request.

The checker dates a grant by exclusion: a conflicting hold that started before the grant's receipt must have ended before the grant.
That is false for a hold that started after the fence of the grant's owner.

**Fix.** Only a hold that started before the owner's last proof of a lease dates the grant. The exclusion check has the same bound.
Nothing changes for a grant that was received before that proof.

**Test.** `test_grant_of_fenced_node_can_precede_holds_after_its_last_lease`. Its second case shows that a fenced node's grant can still be a violation.

**Cost.** None. The product is unchanged.
