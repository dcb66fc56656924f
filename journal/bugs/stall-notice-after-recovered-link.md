# A request got `retryable` after the fault had ended

**Found by** seed 1000000149, in which a link to a demoted member stalls for 30 s.

**Cause.** A member counts as slow for up to 1 s after its last delay, so the stall notices went on although every member answered at once.

**Fix.** A demoted member prolongs a failure only while its latest answer is late too. Delays within 2 s of each other still count as one failure.

**Test.** That seed, and `SlowMemberStallTest` for the bound on waits.
