"""A master that resumes before its demotion serves a later request of another node first.

Node 0 masters every name, and is paused for 30 ms. Nodes 1 and 2 request a name 15 ms apart.
--control leaves the pause out.
"""

import sys
import time

from harness import Cluster, run_reproduction

TRIAL_COUNT = 6


def reproduce():
    overtaken_count = 0
    with Cluster(3) as cluster:
        for index in range(TRIAL_COUNT):
            earlier, later = cluster.connect(1 + index % 2), cluster.connect(2 - index % 2)
            unrelated = cluster.connect(2 - index % 2)
            if "--control" not in sys.argv:
                cluster.pause_node(0)
            # The later request's connection becomes readable first.
            unrelated.acquire_lock(f"@0/other/{index}", "EX", "ASYNC")
            for client in (earlier, later):
                client.acquire_lock(f"@0/seat/{index}", "EX", "ASYNC")
                time.sleep(0.015)
            cluster.resume_node(0)
            outcomes = [client.read_push()[0] for client in (earlier, later)]
            assert sorted(outcomes) == ["granted", "queued"], f"unexpected pushes: {outcomes}"
            overtaken_count += outcomes[0] == "queued"
            time.sleep(0.2)
    return overtaken_count != 0, f"overtaken requests: expected 0, actual {overtaken_count}"


run_reproduction(reproduce)
