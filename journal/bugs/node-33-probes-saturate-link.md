# NODE-33: link probes saturate a slow link

Class 2, open. It is what remains of [NODE-31](node-31-slow-link.md).

**Cause.** Each silence of 0.3 s queues another 9 KiB, even if the previous probe has not arrived.

**Attempt.** An acknowledgement of each probe limited a link to one in flight. It changes the simulator's schedules, and
seed 1397 then shows the open bug ORDER-8. So it is withheld until that is fixed.

**Test.** `tests/regression/node/slow_link_evicts_healthy_node.py --backlog`, which is expected to fail.
