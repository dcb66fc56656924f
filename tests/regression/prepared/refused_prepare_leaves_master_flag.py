# case: PREP-3
"""After a refused prepare, the masters must again treat the locks as not persistent.

Trigger: on node 1, one transaction holds `table` in CW as a persistent lock. A second holds `table`
in CW and `fare` in PR, and its prepare gets CONFLICT, which "changes nothing". Node 1 is killed.
The recovery handler adopts `table` in CW by name, releases it, and completes the recovery.
Expected: PR on `fare` ends with the node's lease. Two retained locks match the adoption, so it
replaces neither, and the persistent lock becomes an orphan that excludes EX.
With --control, the second transaction does not try to prepare.
"""

import sys

from harness import Cluster, run_reproduction
from prepared_fixture import execute_until_answered, list_entries, wait_for_recoveries
from recovery_fixture import HANDLER_CONFIG, RecoveryHandler

TABLE, FARE = "@2/table", "@2/fare"


def reproduce():
    with Cluster(3, extra_config=HANDLER_CONFIG) as cluster:
        handler = RecoveryHandler(cluster, 0)
        client, first, second = cluster.connect(2), cluster.connect(1), cluster.connect(1)
        client.acquire_lock("seat/1", "EX")
        assert client.execute("TXN.PREPARE", "sale-1") == "OK"
        first.acquire_lock(TABLE, "CW", "PERSISTENT")
        second.acquire_lock(TABLE, "CW")
        second.acquire_lock(FARE, "PR")
        if "--control" not in sys.argv:
            assert second.execute("TXN.PREPARE", "sale-1").startswith("CONFLICT")
        assert [entry["is_persistent"] for entry in list_entries(client, "LOCK.QUERY", FARE)] == [0]

        cluster.stop_node(1)
        incarnation = handler.wait_for_recovery()
        fare_reply = client.execute("LOCK", FARE, "EX", "TIMEOUT", 2000, "NOTXN")
        lock_id = handler.run_commands(f"adopt_lock {TABLE} CW")
        handler.require_success(f"release {lock_id};complete_recovery {incarnation}")
        wait_for_recoveries(cluster, (0, 2))
        orphan_count = len(list_entries(client, "ORPHAN.LIST", "NAME", TABLE))
        table_reply = execute_until_answered(client, "LOCK", TABLE, "EX", "NOWAIT", "NOTXN")
        return (not isinstance(fare_reply, int) or orphan_count != 1,
                f"EX on fare: {fare_reply}; {orphan_count=}; EX on table: {table_reply}")


run_reproduction(reproduce)
