# case: PREP-4
"""A lock whose prepare a crash has interrupted must count as a plain one in a handler's adoption.

Trigger: on node 1, one transaction holds `table` in CW as a persistent lock. A second holds `table`
in CW, and its prepare has reached the master but not the paused keeper when both nodes are killed.
The recovery handler adopts `table` in CW by name, releases it, and completes the recovery.
Expected: two retained locks match the adoption, so it replaces neither, and the persistent lock
becomes an orphan that excludes EX. With --control, the second transaction does not try to prepare.
"""

import sys
import time

from harness import Cluster, run_reproduction
from prepared_fixture import execute_until_answered, list_entries, wait_for_recoveries
from recovery_fixture import HANDLER_CONFIG, RecoveryHandler

TABLE = "@2/table"


def reproduce():
    with Cluster(4, extra_config=HANDLER_CONFIG) as cluster:
        handler = RecoveryHandler(cluster, 3)
        client, first, second = cluster.connect(2), cluster.connect(1), cluster.connect(1)
        first.acquire_lock(TABLE, "CW", "PERSISTENT")
        second.acquire_lock(TABLE, "CW")
        cluster.pause_node(0)
        if "--control" not in sys.argv:
            second.send("TXN.PREPARE", "sale-1")
        time.sleep(0.3)
        cluster.stop_node(1)
        cluster.stop_node(0)

        keeper, holder = sorted(handler.wait_for_recovery() for _ in range(2))
        handler.require_success(f"complete_recovery {keeper}")
        lock_id = handler.run_commands(f"adopt_lock {TABLE} CW")
        handler.require_success(f"release {lock_id};complete_recovery {holder}")
        wait_for_recoveries(cluster, (2, 3))
        orphan_count = len(list_entries(client, "ORPHAN.LIST", "NAME", TABLE))
        reply = execute_until_answered(client, "LOCK", TABLE, "EX", "NOWAIT")
        return orphan_count != 1, f"{orphan_count=}; EX on table: {reply}"


run_reproduction(reproduce)
