# case: REC-42 @race
"""release_retained_lock fails with `conflict`, although nobody has adopted the lock.

Node 0 inherits the persistent lock of node 2, and fails before the record shows that recovery.
Node 1 recovers node 0 first. --control recovers node 2 first.
"""

import sys
import time

from harness import Cluster, run_reproduction, wait_until
from packet_filter import drop_packets, enter_private_namespace
from recovery_fixture import HANDLER_CONFIG, RecoveryHandler

TIMING = "[timing]\nlease_period_ms = 3000\nsuspicion_timeout_ms = 5000\n"


def reproduce():
    with Cluster(3, proxied_ids=(0,), extra_config=HANDLER_CONFIG + TIMING) as cluster:
        handler, successor = RecoveryHandler(cluster, 0), RecoveryHandler(cluster, 1)
        cluster.connect(2).acquire_lock("@1/row", "EX", "PERSISTENT")
        cluster.stop_node(2)
        owner = handler.wait_for_recovery()
        with drop_packets([cluster.disk_proxy.port]):
            handler.require_success(f"complete_recovery {owner}")
            time.sleep(0.3)
            cluster.stop_node(0)
            recoverer = min(successor.wait_for_recovery() for _ in range(2))
            if "--control" not in sys.argv:
                successor.require_success(f"complete_recovery {recoverer}")
                client = cluster.connect(1)
                assert wait_until(lambda: client.get_info()["unrecovered"] == "1", 10)
            outcome = successor.run_commands(f"release_retained_lock {owner} @1/row")
        return outcome != "ok", f"expected: ok; actual: {outcome}"


enter_private_namespace()
run_reproduction(reproduce)
