# case: REC-44
"""A leaving member evicts the only other one, so all persistent locks end.

Node 1 is paused during the grace period of node 0. Both then start again, and its lock must still
exist. --control omits the pause.
"""

import sys

from harness import Cluster, run_reproduction, wait_until


def reproduce():
    with Cluster(2, extra_config="[sessions]\nleave_grace_period_ms = 3000\n") as cluster:
        owner, reader, probe = map(cluster.connect, (1, 0, 0))
        owner.acquire_lock("prepared", "EX", "PERSISTENT")
        reader.acquire_lock("cached", "PR")
        cluster.nodes[0].terminate()

        def is_leaving():
            probe.execute("UNLOCKALL")
            return "leav" in str(probe.execute("LOCK", "probe", "EX"))

        assert wait_until(is_leaving, 30)
        if "--control" not in sys.argv:
            cluster.pause_node(1)
        cluster.nodes[0].wait()
        events = cluster.run_operator_command("events").stdout
        assert "left" in events, events
        cluster.stop_node(1)
        for node_id in (0, 1):
            cluster.start_node(node_id)
        cluster.wait_until_healthy(40)
        reply = cluster.connect(0).execute("LOCK", "prepared", "EX", "ADOPT")
        return not isinstance(reply, int), f"expected: the lock is adopted; actual: {reply}"


run_reproduction(reproduce)
