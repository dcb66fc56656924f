# case: REC-29
"""An outdated orphan is adopted beside a second failed node's retained EX.

Node 0 is cut off. Node 1 releases a persistent EX without an acknowledgement. Node 2, its
master, takes EX. Both are killed. The handler completes only node 1's recovery, and ADOPT must
not be granted. --control releases before the cut.
"""

import sys
import time

from harness import Cluster, run_reproduction
from packet_filter import drop_packets, enter_private_namespace
from recovery_fixture import HANDLER_CONFIG, RecoveryHandler


def reproduce():
    config = HANDLER_CONFIG + "[policy]\nis_demotion_enabled = false\n"
    with Cluster(3, extra_config=config) as cluster:
        handler = RecoveryHandler(cluster, 0)
        client, owner, writer = (cluster.connect(node_id) for node_id in range(3))
        owner.acquire_lock("@2/row", "EX", "PERSISTENT")
        if "--control" in sys.argv:
            assert owner.execute("TXN.END") == 1
        with drop_packets(cluster.node_ports[:1]):
            owner.send("TXN.END")
            writer.acquire_lock("@2/row", "EX")
            assert writer.execute("DISK.WRITE", 0, "torn", "@2/row") == "OK"
            cluster.stop_node(1)
            cluster.stop_node(2)
            incarnations = sorted(handler.wait_for_recovery() for _ in range(2))
        handler.require_success(f"complete_recovery {incarnations[0]}")
        time.sleep(0.5)
        outcome = client.execute("LOCK", "@2/row", "EX", "ADOPT", "TIMEOUT", 2000)
        return (isinstance(outcome, int),
                f"expected: no grant before the recovery of node 2; actual: {outcome}")


enter_private_namespace()
run_reproduction(reproduce)
