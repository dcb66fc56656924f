# case: REC-5 @race
# case: REC-5 --same-node @race
"""The recovery of one node destroys a persistent lock of another failed node.

Node 1 holds "table" in CW for a running transaction. Node 2 holds it in CW as a persistent lock,
for a prepared transaction. Both nodes are killed. For node 1, the handler adopts "table" in CW,
completes the recovery, repairs, and releases the lock, as examples/ticketing/recovery.cpp does. For
node 2, it only calls complete_recovery(). Node 2's lock must then be an orphan, and block EX.

--same-node runs both transactions on node 1, so the failure of that node suffices.
--control repairs node 1 without adopt_lock().
"""

import sys
import time

from harness import Cluster, run_reproduction, wait_until
from recovery_fixture import RecoveryHandler

IS_CONTROL = "--control" in sys.argv
HANDLER_CONFIG = "[sessions]\nhas_recovery_handler = true\n"


def reproduce():
    with Cluster(3, extra_config=HANDLER_CONFIG) as cluster:
        handler = RecoveryHandler(cluster, 0)
        running_client, prepared_client = cluster.connect(1), cluster.connect(
            1 if "--same-node" in sys.argv else 2
        )
        running_client.acquire_lock("table", "CW")
        prepared_client.acquire_lock("table", "CW", "PERSISTENT")
        cluster.stop_node(1)
        cluster.stop_node(2)
        first_incarnation, second_incarnation = sorted(
            handler.run_commands("wait_for_recovery 10000") for _ in range(2)
        )
        assert (first_incarnation[0], second_incarnation[0]) == ("1", "2"), (
            first_incarnation,
            second_incarnation,
        )

        lock_id = None if IS_CONTROL else handler.run_commands("adopt_lock table CW")
        assert handler.run_commands(f"complete_recovery {first_incarnation}") == "ok"
        if lock_id and lock_id.isdigit():
            assert handler.run_commands(f"release {lock_id}") == "ok"
        assert handler.run_commands(f"complete_recovery {second_incarnation}") == "ok"

        assert wait_until(
            lambda: "recovery_pending" not in cluster.run_operator_command("status").stdout, 10
        )
        time.sleep(1)
        observer = cluster.connect(0)
        orphan_count = len(observer.execute("ORPHAN.LIST", "NAME", "table"))
        reply = observer.execute("LOCK", "table", "EX", "NOWAIT")
        outcome = "granted" if isinstance(reply, int) else reply.get_code()
        return (
            outcome == "granted",
            f"expected: 1 orphan, EX gets CONFLICT; actual: {orphan_count} orphans, EX {outcome}",
        )


run_reproduction(reproduce)
