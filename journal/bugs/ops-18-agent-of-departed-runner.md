# OPS-18: the agent of a departed runner can fence a node that has since started (open in part)

**Found by.** The analysis of what the fixes of [NODE-3](node-3-dead-fence-runner.md) and [OPS-12](ops-12-agent-children.md) leave.

**Symptom.** The target waits for the agent's timeout. An agent on a suspended host, or a descendant of another user, runs after that wait.

**Fixed part.** A node no longer [starts alone](../image-vouching.md) beside a silent runner, unless an operator states that the runner is stopped.

**What remains.** Beside a running member, the target still joins once the runner is fenced from the storage. Both are processes that nothing of Interlock can end: no code runs on the suspended host, and the node lacks the privilege
to kill the other user's. The target sees a silent runner, as after a power loss of that host. Waiting for an operator then would keep a healthy node out after each double failure, to prevent a fault that causes no second writer.
The agent's command has no epoch that the storage could check. A power agent for the runner's host ends both processes, if a member is left to run it.

The argument does not cover a runner that restarts while the other user's process lives: it could ask the target to wait. That was not built. The runner is no member then,
so it needs a new message, and it helps only if the restart precedes the end of the target's wait.

**Effect.** The storage refuses the member's I/O until its next start. No two writers result, since the late command only fences.

**Test.** `tests/regression/operations/suspended_agent_fences_member.py` covers the fixed part.

What remains is listed as OPS-41. That script shows it with `--beside-member`.
