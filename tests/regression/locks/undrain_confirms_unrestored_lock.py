# case: LOCK-9 @race
"""After a cancelled drain, a node confirms its witness records before its locks are restored.

Node 1 holds names of its own shards in EX, which adaptive placement has assigned to node 2. An
operator drains node 1. Node 2 crashes during the handover, so the operator undrains node 1 again.
Node 1 crashes while it still restores the locks that node 2 has mastered. One slow link and 200,000
other locks make the handover and the restoration last. Node 0 requests the names in EX.

Expected: the locks of node 1 are retained, so no request is granted before its recovery completes.
--control leaves out the drain and the undrain.
"""

import sys
import time

from harness import run_reproduction
from packet_filter import enter_private_namespace
from recovery_fixture import HANDLER_CONFIG, RecoveryHandler
from takeover_fixture import (SlowHandoverCluster, acquire_ballast, assign_names, find_names,
                              request_names, run_role_command, set_round_trip)


def reproduce():
    with SlowHandoverCluster(4, linked_ids=(1, 3), extra_config=HANDLER_CONFIG) as cluster:
        handler = RecoveryHandler(cluster, 0)
        ballast, holder, former_master, requester = map(cluster.connect, (1, 1, 2, 0))
        acquire_ballast(ballast, 200_000)
        names = find_names(holder, 1, 24)
        assign_names(former_master, names)
        for name in names:
            former_master.acquire_lock(name, "NL")
            holder.acquire_lock(name, "EX")
            assert holder.execute("LOCATE", name) == [1, 2], f"{name=} is not assigned to node 2"

        set_round_trip(cluster, 1, 3, 0.06)
        if "--control" not in sys.argv:
            run_role_command(cluster, "drain", 1)
        time.sleep(0.5)
        cluster.stop_node(2)
        handler.require_success(f"complete_recovery {handler.wait_for_recovery()}")
        time.sleep(0.2)
        if "--control" not in sys.argv:
            run_role_command(cluster, "undrain", 1)
        time.sleep(0.5)
        cluster.stop_node(1)
        granted_names = request_names(requester, names, 2)
    return bool(granted_names), f"before the recovery: {granted_names=}"


enter_private_namespace()
run_reproduction(reproduce)
