# case: WAIT-6 @race
"""A node keeps the resources, and their memory, of a member promoted beside a demoted one.

Nodes 1 and 2 are drained, and then undrained in turn. --control drains only node 1.
"""

import sys

from harness import Cluster, run_reproduction, wait_until

LOCK_COUNT = 900


def reproduce():
    with Cluster(3) as cluster:
        client = cluster.connect(0)

        def get_mastered_count():
            return int(client.get_info()["mastered_lock_count"])

        for index in range(LOCK_COUNT):
            client.acquire_lock(f"row/{index}", "EX")
        for command in ("drain", "undrain"):
            for node_id in (1,) if "--control" in sys.argv else (1, 2):
                result = cluster.run_operator_command(command, node_id)
                assert result.returncode == 0, result.stderr
        is_balanced = wait_until(lambda: get_mastered_count() < 0.42 * LOCK_COUNT, 5)
        return not is_balanced, f"node 0 masters {get_mastered_count()} of {LOCK_COUNT} locks"


run_reproduction(reproduce)
