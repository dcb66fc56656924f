# case: REC-30
# case: REC-30 --successor
"""A persistent lock becomes an orphan beside a failed recoverer's retained, conflicting lock.

Node 2 holds a persistent EX, and is killed. Node 0's handler adopts the name in PW, which is a
plain adoption, and completes the recovery. Node 0 is killed during its repair, so its PW must
stay retained until node 1's handler completes that recovery. Node 1 inherits the EX orphan at
once, and a client adopts it.

--successor: node 1 masters the name, and its handler must be able to adopt node 0's retained PW.
--control: node 0's handler adopts in EX, which replaces the persistent lock.
"""

import sys
import time

from harness import Cluster, run_reproduction, wait_until
from recovery_fixture import HANDLER_CONFIG, RecoveryHandler

NAME = "@1/row" if "--successor" in sys.argv else "@0/row"
MODE = "EX" if "--control" in sys.argv else "PW"


def reproduce():
    with Cluster(3, extra_config=HANDLER_CONFIG) as cluster:
        handler, successor = RecoveryHandler(cluster, 0), RecoveryHandler(cluster, 1)
        client, owner = cluster.connect(1), cluster.connect(2)
        owner.acquire_lock(NAME, "EX", "PERSISTENT")
        cluster.stop_node(2)
        incarnation = handler.wait_for_recovery()
        handler.require_success(f"adopt_lock {NAME} {MODE};complete_recovery {incarnation}")
        time.sleep(1)
        cluster.stop_node(0)
        incarnation = successor.wait_for_recovery()
        assert incarnation.startswith("0 "), incarnation
        time.sleep(0.5)
        if "--successor" in sys.argv:
            outcome = successor.run_commands(f"adopt_lock {NAME} {MODE}")
            return not outcome.isdigit(), f"expected: a lock ID; actual: {outcome}"
        outcome = client.execute("LOCK", NAME, "EX", "ADOPT", "TIMEOUT", 2000)
        if not isinstance(outcome, int):
            successor.require_success(f"complete_recovery {incarnation}")
            assert wait_until(
                lambda: isinstance(client.execute("LOCK", NAME, "EX", "ADOPT"), int), 10)
        return (isinstance(outcome, int),
                f"expected: no grant before the recovery of node 0; actual: {outcome}")


run_reproduction(reproduce)
