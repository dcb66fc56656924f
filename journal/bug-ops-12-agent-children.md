# OPS-12: a timed-out agent's child fenced the next incarnation

**Found** by an independent model's test of the operator tools. An agent ran its storage command under timeout(1). The
command outlived the agent, and fenced the rejoined node.

**Cause.** Only the agent's process group was killed, and timeout(1) starts another.

**Fix.** A shell leads the agent's session as a child subreaper, and kills all of its descendants when the agent ends or times out, even
if the node is dead. It waits for those that it may not kill, and the attempt has no result until then. The first fix killed only the
session, which `setsid` escaped. Finding children by a variable in `/proc/PID/environ` was rejected, since that read can block.

**Cost.** Two scans of `/proc` per run. A hung child of another user blocks the retry. If the runner departs meanwhile, the limit of
[NODE-3](bug-node-3-dead-fence-runner.md) applies.

**Test.** `tests/bugs/operator/timed_out_agent_fences_next_incarnation.py`, also with `--setsid` and `--other-user`.
