# NODE-12: an embedded node without real-time privilege is evicted by its own process

**Found by** the measurements in [starvation.md](../starvation.md).

**Symptom.** With 1,250 busy threads on one CPU, the node was evicted and lost its EX lock. With 4 threads it stayed.

**Cause.** The node's threads get the same share as any other, and wait in the run queue for longer than the suspicion timeout.
To its peers, that is a pause of the node.

**The bug is open.** That entry lists the failed attempts: nice values, short time slices, and withheld wake-ups. An unprivileged
thread cannot raise its weight. Lowering that of the application's threads works, but cannot be undone without the privilege.

**A further attempt: a scheduling group of its own.** A prototype ran each library thread in a process that shares the host's memory and descriptors (`CLONE_VM` without
`CLONE_THREAD`), and that calls `setsid()` to get an autogroup. The test then passed 3 of 3 runs. It was rejected, because the node no longer shares its host's fate:
after SIGSTOP of the host it kept the lease and the EX lock for all 12 s watched, where a pause must evict. Autogroups also have no effect in a cgroup with the CPU
controller, as in a container. Attaching to an `interlock node` gives the same separation.

**Test.** `tests/regression/node/session_threads_evict_node.py`, which is expected to fail.
