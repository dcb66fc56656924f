# case: NODE-14 @race
"""With is_demotion_enabled = false, a restart during a recovery blocks unrelated names.

Node 3 holds one lock and is killed. Its recovery stays pending, as with a slow handler. After 1 s
it restarts. Node 0 then requests 200 names that nobody has ever used. Expected: all are granted.
With --control the policy has its default.
"""

import collections
import sys
import time

from harness import NO_REPLY, Cluster, run_reproduction

NAME_COUNT = 200


def reproduce_freeze():
    policy = "" if "--control" in sys.argv else "[policy]\nis_demotion_enabled = false\n"
    with Cluster(4, extra_config="[sessions]\nhas_recovery_handler = true\n" + policy) as cluster:
        requester, holder = cluster.connect(0), cluster.connect(3)
        holder.acquire_lock("seat/12/7", "EX")
        time.sleep(0.5)
        cluster.stop_node(3)
        time.sleep(1)
        cluster.start_node(3)
        time.sleep(1)
        for index in range(NAME_COUNT):
            requester.acquire_lock(f"unused/{index}", "EX", "ASYNC", "NOTXN")
        outcome_counts = collections.Counter()
        while outcome_counts.total() < NAME_COUNT and (push := requester.read_push()) != NO_REPLY:
            if push[0] != "queued":
                outcome_counts[push[2] if push[0] == "failed" else push[0]] += 1
        return (
            outcome_counts["granted"] != NAME_COUNT,
            f"expected: {NAME_COUNT} granted; actual: {dict(outcome_counts)}",
        )


run_reproduction(reproduce_freeze)
