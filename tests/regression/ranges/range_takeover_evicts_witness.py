# case: RANGE-4
"""A short pause of a master with many ranges of its own gets its healthy successor evicted.

Trigger: node 3 masters a name, and holds 100,000 ranges of it. It pauses for 0.4 s, well below
`suspicion_timeout_ms`. Meanwhile node 1 requests 4,000 other keys of that name.

Expected: node 3 is demoted, and no node is evicted. A request costs O(log n).

`--control` requests those keys after the pause has ended.
"""

import argparse
import time

import harness
from ranges_fixture import find_name, list_evicted_nodes, run_pipeline, wait_for_outcomes

PAUSE_S = 0.4


def reproduce():
    parser = argparse.ArgumentParser()
    parser.add_argument("--control", action="store_true")
    parser.add_argument("--held-count", type=int, default=100_000)
    parser.add_argument("--request-count", type=int, default=4000)
    options = parser.parse_args()
    with harness.Cluster(4) as cluster:
        holder, requester = cluster.connect(3), cluster.connect(1)
        name = find_name(holder, 3)
        run_pipeline(holder, [("LOCK", name, "EX", "INTRANGE", key, key + 1)
                              for key in range(options.held_count)])
        cluster.wait_until_healthy()
        assert not list_evicted_nodes(cluster)
        commands = [("LOCK", name, "EX", "ASYNC", "INTRANGE", -key - 1, -key)
                    for key in range(options.request_count)]

        cluster.pause_node(3)
        resume_thread = harness.start_thread(lambda: (time.sleep(PAUSE_S), cluster.resume_node(3)))
        if options.control:
            resume_thread.join()
            time.sleep(3)
        run_pipeline(requester, commands)
        wait_for_outcomes(requester, len(commands))
        time.sleep(3)
        evicted_nodes = list_evicted_nodes(cluster)
        return bool(evicted_nodes), f"evicted_nodes={evicted_nodes}"


if __name__ == "__main__":
    harness.run_reproduction(reproduce)
