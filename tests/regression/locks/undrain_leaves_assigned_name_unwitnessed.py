# case: LOCK-8 @race
# case: LOCK-8 --crash @race
"""After a cancelled drain, no witness knows the node's locks on its assigned names.

Adaptive placement has assigned some names to node 1, which holds them in EX. An operator drains
node 1. Node 2 crashes during the handover, so the operator undrains node 1 again. One slow link and
100,000 other locks make the handover last. Seconds later, in a healthy cluster, node 1 pauses for
200 ms, and node 0 requests the names in EX.

Expected: no request is granted while node 1 holds the name, and only node 2 is evicted.
--crash: node 1 crashes instead, and its locks must be retained until its recovery completes.
--control leaves out the drain and the undrain.
"""

import sys
import time

from harness import run_reproduction
from packet_filter import enter_private_namespace
from recovery_fixture import HANDLER_CONFIG, RecoveryHandler, wait_for_eviction
from takeover_fixture import (SlowHandoverCluster, acquire_ballast, assign_names, find_names,
                              list_evicted_ids, request_names, run_role_command, set_round_trip)


def reproduce():
    with SlowHandoverCluster(4, linked_ids=(1, 3), extra_config=HANDLER_CONFIG) as cluster:
        handler = RecoveryHandler(cluster, 0)
        ballast, holder, requester = map(cluster.connect, (1, 1, 0))
        acquire_ballast(ballast, 100_000)
        names = find_names(holder, 2, 24)
        assign_names(holder, names)
        for name in names:
            holder.acquire_lock(name, "EX")
            assert holder.execute("LOCATE", name) == [2, 1], f"{name=} is not assigned to node 1"

        set_round_trip(cluster, 1, 3, 0.015)
        if "--control" not in sys.argv:
            run_role_command(cluster, "drain", 1)
        cluster.stop_node(2)
        handler.require_success(f"complete_recovery {handler.wait_for_recovery()}")
        wait_for_eviction(cluster, 2)
        if "--control" not in sys.argv:
            run_role_command(cluster, "undrain", 1)
        set_round_trip(cluster, 1, 3, 0)
        time.sleep(3)

        if "--crash" in sys.argv:
            cluster.stop_node(1)
            granted_names = request_names(requester, names, 2)
            return bool(granted_names), f"before the recovery: {granted_names=}"
        cluster.pause_node(1)
        granted_names = request_names(requester, names, 0.2)
        writes = [requester.execute("DISK.WRITE", 0, "node 0", name) for name in granted_names[:1]]
        cluster.resume_node(1)
        writes += [holder.execute("DISK.WRITE", 0, "node 1", name) for name in granted_names[:1]]
        time.sleep(4)
        evicted_ids = list_evicted_ids(cluster)
    return (bool(granted_names) or evicted_ids != [2],
            f"EX beside EX: {granted_names=} {writes=} {evicted_ids=}")


enter_private_namespace()
run_reproduction(reproduce)
