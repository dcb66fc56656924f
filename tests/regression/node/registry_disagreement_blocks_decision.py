# case: NODE-41 @race
"""A partition is decided late if only the leaving side knows a persistent lock.

All links of three nodes fail, and node 0 requests the only persistent lock before its leave.
--control omits that request.
"""

import sys
import time

from harness import Cluster, run_reproduction, wait_until
from packet_filter import drop_packets, enter_private_namespace


def reproduce():
    with Cluster(3, extra_config="[sessions]\nleave_grace_period_ms = 30000\n") as cluster:
        client = cluster.connect(0)
        lock_id = client.acquire_lock("@0/row", "EX")
        time.sleep(1)
        with drop_packets(cluster.node_ports):
            if "--control" not in sys.argv:
                client.send("CONVERT", lock_id, "EX", "PERSISTENT")
            time.sleep(0.1)
            cluster.nodes[0].terminate()
            is_decided = wait_until(
                lambda: "evicted" in cluster.run_operator_command("events").stdout, 6
            )
        return not is_decided, f"the partition was decided within 6 s: {is_decided}"


enter_private_namespace()
run_reproduction(reproduce)
