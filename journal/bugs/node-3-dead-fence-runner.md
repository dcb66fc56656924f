# NODE-3: a cold start waits for a dead fence runner

**Found by:** an independent model's test of recovery and fence agents.

**Symptom:** After a full crash, the node that had failed first never started alone.

**Cause:** It waited for its agent's runner to be evicted and fenced, which needs a member.

**Fix:** Without a running member, it waits only for the agent's lifetime.

**Test:** `tests/regression/node/cold_start_blocked_by_dead_fence_runner.py`,
`StartsAloneAfterCrashOfAllNodesDuringItsFence`.

**Cost:** The agent of a runner whose whole host is suspended for longer than that can still fence the new incarnation
([OPS-18](ops-18-agent-of-departed-runner.md)).
