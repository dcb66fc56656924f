# REC-51: a failing fence agent delayed the recovery of another node

Class 2. **Found by** an independent model's test of the operator's tools.

**Symptom.** While the agent of the oldest node failed, a second failed node kept its EX lock, although its own agent had succeeded.

**Cause.** A member started no recovery until every older departure had expired, since a version without claims could have run one there.
That expiry waits for the agent.

**Fix.** A departure that awaits its agent is exempt: every release with fence agents has claims, and the claims are still checked.
So if that node was itself running a recovery, others still wait for its fence, because its handler could write.

**Test.** `tests/regression/recovery/failing_agent_delays_other_recovery.py`.

**Cost.** None. Nothing changes without fence agents.
