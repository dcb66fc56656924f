# case: REC-43
"""A join that commits just before the only member's leave gets no persistent locks.

The leaving node's disk round trip is 0.1 s. --control sends SIGTERM after the join.
"""

import signal
import sys
import time

from harness import Cluster, run_reproduction, wait_until


def is_orphan_lost(join_delay_s):
    with Cluster(2, proxied_ids=(0,)) as cluster:
        cluster.stop_node(1, signal.SIGTERM)
        client = cluster.connect(0)
        client.acquire_lock("prepared", "EX", "PERSISTENT")
        client.execute("TXN.END", "ORPHAN")
        client.close()
        cluster.disk_proxy.round_trip_s = 0.1
        time.sleep(1)
        if "--control" in sys.argv:
            offset = len(cluster.read_log("node-1"))
            cluster.start_node(1)
            assert wait_until(lambda: "joined" in cluster.read_log("node-1")[offset:], 10)
            cluster.nodes[0].terminate()
        else:
            cluster.nodes[0].terminate()
            time.sleep(join_delay_s)
            cluster.start_node(1)
        cluster.nodes[0].wait()
        assert wait_until((cluster.directory / "node-1.sock").exists, 20)
        time.sleep(2)
        outcome = cluster.connect(1).execute("LOCK", "prepared", "EX", "TIMEOUT", 500)
        events = cluster.run_operator_command("events").stdout
        return isinstance(outcome, int) and "members=[]" not in events


def reproduce():
    is_lost = any(map(is_orphan_lost, (0.13, 0.11, 0.15)))
    return is_lost, f"an orphan ended although the cluster always had a member: {is_lost}"


run_reproduction(reproduce)
