# OPS-12: a timed-out agent's child fenced the next incarnation

**Found** by an independent model's test of the operator tools. An agent ran its storage command under timeout(1). The
command outlived the agent, and fenced the rejoined node.

**Cause.** Only the agent's process group was killed, and timeout(1) starts another.

**Fix.** A shell leads the agent's session, and kills all of it when the agent ends or times out, even if the node is
dead. That costs two scans of `/proc` per run. A child that starts its own session still escapes. Finding it by a
variable in `/proc/PID/environ` was rejected, since that read can block on a process whose storage hangs.

**Test.** `tests/bugs/operator/timed_out_agent_fences_next_incarnation.py`.

**Failed attempt.** 8198490 ended every descendant of an agent. Under ThreadSanitizer its agents never finished, so it was undone.
