# case: REC-37 --joiner @race
# case: REC-33
"""On the only surviving member, the death of the attached handler ends every persistent lock.

Node 0 keeps an unrelated EX orphan. Node 1 is killed. The handler adopts its lock, completes the
recovery, and is killed. Node 0 then fences itself, as documented, but nobody else has the registry.
--control restarts node 1 first. With --joiner, it restarts before node 0 has rejoined.
"""

import sys
import time

from harness import Cluster, run_reproduction
from recovery_fixture import HANDLER_CONFIG, RecoveryHandler


def reproduce():
    with Cluster(2, extra_config=HANDLER_CONFIG) as cluster:
        handler, client, owner = RecoveryHandler(cluster, 0), cluster.connect(0), cluster.connect(1)
        client.acquire_lock("prepared", "EX", "PERSISTENT")
        assert client.execute("TXN.END", "ORPHAN") == 1
        owner.acquire_lock("row", "EX")
        cluster.stop_node(1)
        incarnation = handler.wait_for_recovery()
        handler.require_success(f"adopt_lock row EX;complete_recovery {incarnation}")
        if "--control" in sys.argv:
            cluster.start_node(1)
        time.sleep(2)
        handler.process.kill()
        has_joiner = "--joiner" in sys.argv and "--control" not in sys.argv
        if has_joiner:
            time.sleep(0.1)
            cluster.start_node(1)
        time.sleep(3)
        successor = RecoveryHandler(cluster, int(has_joiner))
        successor.require_success(f"complete_recovery {successor.wait_for_recovery()}")
        time.sleep(0.5)
        client = cluster.connect(0)
        outcome = client.execute("LOCK", "prepared", "EX", "TIMEOUT", 1000)
        return not str(outcome).startswith("TIMEOUT"), f"expected: TIMEOUT; actual: {outcome}"


run_reproduction(reproduce)
