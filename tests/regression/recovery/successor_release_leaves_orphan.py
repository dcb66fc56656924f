# case: REC-29
"""release_retained_lock reports success for a lock that stays as an orphan.

The first handler adopts node 2's persistent EX and dies before complete_recovery(). Its
successor lists the lock, releases it and completes the recovery. The name must then be free.
--control: the first handler adopts nothing.
"""

import sys
import time

from harness import Cluster, run_reproduction
from recovery_fixture import HANDLER_CONFIG, RecoveryHandler


def reproduce():
    with Cluster(3, extra_config=HANDLER_CONFIG) as cluster:
        handler, client, owner = RecoveryHandler(cluster, 0), cluster.connect(1), cluster.connect(2)
        owner.acquire_lock("@1/row", "EX", "PERSISTENT")
        cluster.stop_node(2)
        incarnation = handler.wait_for_recovery()
        if "--control" not in sys.argv:
            handler.require_success("adopt_lock @1/row EX")
        handler.process.kill()
        time.sleep(0.5)
        successor = RecoveryHandler(cluster, 0)
        assert successor.wait_for_recovery() == incarnation
        assert successor.run_commands(f"list_retained_locks {incarnation}") == "1"
        release_outcome = successor.run_commands(f"release_retained_lock {incarnation} @1/row")
        successor.require_success(f"complete_recovery {incarnation}")
        outcome = client.execute("LOCK", "@1/row", "EX", "TIMEOUT", 3000)
        return (release_outcome == "ok" and not isinstance(outcome, int),
                f"release_retained_lock: {release_outcome}; LOCK: {outcome}")


run_reproduction(reproduce)
