# A queued request of a node that could not send waited for 35 s

**Found by** seed 1000000386, which has a one-way partition and a `suspicion_timeout_ms` of 40,000.

**Cause.** The node heard every member, so it saw no failure. The others did, but sent no stall notice to a silent member.

**Fix.** The notice goes to every member. One that a paused node reads late ends only requests that have waited for 8.5 s.

**Test.** `RefusesQueuedRequestOfNodeThatOnlyReceives`.
