# case: REC-31
"""adopt_lock in a higher mode gets `conflict` although no member holds the name.

--control uses a name that only the failed node knew.
"""

import sys

from harness import Cluster, run_reproduction
from recovery_fixture import HANDLER_CONFIG, RecoveryHandler

NAME = "@2/table" if "--control" in sys.argv else "@1/table"


def reproduce():
    with Cluster(3, extra_config=HANDLER_CONFIG) as cluster:
        handler, owner = RecoveryHandler(cluster, 0), cluster.connect(2)
        owner.acquire_lock(NAME, "CW", "PERSISTENT")
        transaction_id = owner.execute("TXN.ID")
        cluster.stop_node(2)
        handler.wait_for_recovery()
        handler.require_success(f"join_transaction {transaction_id}")
        outcome = handler.run_commands(f"adopt_lock {NAME} EX")
        return not outcome.isdigit(), f"expected: a lock ID; actual: {outcome}"


run_reproduction(reproduce)
