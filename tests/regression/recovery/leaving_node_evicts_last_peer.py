# case: REC-44
"""A leaving member evicts the only other one, so all persistent locks end.

Node 1 is paused during the grace period of node 0. --control omits the pause.
"""

import sys
import time

from harness import Cluster, run_reproduction, wait_until


def reproduce():
    with Cluster(2, extra_config="[sessions]\nleave_grace_period_ms = 3000\n") as cluster:
        owner, reader, probe = map(cluster.connect, (1, 0, 0))
        owner.acquire_lock("prepared", "EX", "PERSISTENT")
        reader.acquire_lock("cached", "PR")
        time.sleep(1)  # The next renewal of node 1 shows that it has the persistent locks.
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
        is_evicted = "members=[]" in events
        return is_evicted, f"the last member with the persistent lock was evicted: {is_evicted}"


run_reproduction(reproduce)
