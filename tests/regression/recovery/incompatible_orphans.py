# case: REC-31
"""Two orphans in incompatible modes exist on one name, and neither can be adopted.

Two transactions of node 2 hold a persistent CW on a name that it masters, and it is killed. The
handler joins the first, adopts its lock in EX, and dies. The successor completes the recovery.
--control adopts in CW.
"""

import sys
import time

from harness import Cluster, run_reproduction
from recovery_fixture import HANDLER_CONFIG, RecoveryHandler

NAME, MODE = "@2/table", "CW" if "--control" in sys.argv else "EX"


def reproduce():
    with Cluster(3, extra_config=HANDLER_CONFIG) as cluster:
        handler, client = RecoveryHandler(cluster, 0), cluster.connect(1)
        owners = [cluster.connect(2), cluster.connect(2)]
        for owner in owners:
            owner.acquire_lock(NAME, "CW", "PERSISTENT")
        transaction_id = owners[0].execute("TXN.ID")
        cluster.stop_node(2)
        incarnation = handler.wait_for_recovery()
        handler.require_success(f"join_transaction {transaction_id};adopt_lock {NAME} {MODE}")
        handler.process.kill()
        time.sleep(0.5)
        successor = RecoveryHandler(cluster, 0)
        assert successor.wait_for_recovery() == incarnation
        successor.require_success(f"complete_recovery {incarnation}")
        time.sleep(1)
        modes = sorted(fields[fields.index("held_mode") + 1]
                       for fields in client.execute("LOCK.QUERY", NAME))
        outcomes = [client.execute("LOCK", NAME, mode, "ADOPT", "TIMEOUT", 1000) for mode in modes]
        return modes != ["CW", "CW"], f"held modes: {modes}; ADOPT: {outcomes}"


run_reproduction(reproduce)
