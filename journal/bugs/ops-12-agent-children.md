# OPS-12: a timed-out agent's child fenced the next incarnation

**Found** by an independent model's test of the operator tools. An agent ran its storage command under timeout(1). The
command outlived the agent, and fenced the rejoined node.

**Cause.** Only the agent's process group was killed, and timeout(1) starts another.

**Fix.** A shell leads the agent's session as a child subreaper, so every descendant stays below it. When the agent ends or times out, it kills
them all, even if the node is dead. It waits for one of another user, and the attempt has no result until then.
A review showed that the scan of `/proc` misses a process that keeps forking, or that `hidepid` hides. So the shell also reads its own list of children.
A hidden process enters that list only when its parent has exited, so it escaped while a killed parent freed its memory. Under `hidepid` the shell now ends only without children.

**Cost.** A few scans of `/proc` per run. A descendant of another user that never ends blocks further attempts and the target's rejoin.
Under `hidepid`, so does a killed process that hangs in the kernel. `confirm-fence` still ends the target's locks.

**Test.** `tests/regression/operations/timed_out_agent_fences_next_incarnation.py`, also with `--setsid`, `--other-user`, `--hidepid`, `--slow-exit` and `--respawn`.

**Failed attempts.** Finding children by a variable in `/proc/PID/environ` can block on a process whose storage hangs. `posix_spawn` cannot make a
subreaper, and under ThreadSanitizer agents that `vfork` started never finished. The child now comes from `__clone`, which no sanitizer replaces.

**The list of children.** A review found that the shell trusted `/proc/PID/task/TID/children` to be complete, which proc(5) denies while children exit. No failure was reproduced.
The shell now ends only after it has read an empty list with no `SIGCHLD` meanwhile, which equals `ECHILD` for a subreaper. That replaces the special case for `hidepid`, and
makes its cost general. `cgroup.kill` needs a delegated cgroup, and `waitpid` needs a helper program that the library would have to find at run time.
