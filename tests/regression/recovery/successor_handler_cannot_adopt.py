# case: REC-11 @race
"""The successor of a dead attached handler cannot adopt a retained persistent lock.

Node 2 holds "row" in persistent EX, and is killed. The handler adopts it, and is killed before
complete_recovery(). Its successor gets the recovery, and must obtain the lock, by adopt_lock() or
as an orphan.

--control uses a lock that is not persistent.
"""

import sys

from harness import Cluster, run_reproduction
from recovery_fixture import RecoveryHandler

IS_CONTROL = "--control" in sys.argv
HANDLER_CONFIG = "[sessions]\nhas_recovery_handler = true\n"


def reproduce():
    with Cluster(3, extra_config=HANDLER_CONFIG) as cluster:
        handler = RecoveryHandler(cluster, 0)
        client = cluster.connect(2)
        client.acquire_lock("row", "EX", *([] if IS_CONTROL else ["PERSISTENT"]))
        cluster.stop_node(2)
        incarnation = handler.run_commands("wait_for_recovery 10000")
        assert incarnation.startswith("2 "), incarnation
        assert handler.run_commands("adopt_lock row EX").isdigit(), "the first adoption failed"
        handler.process.kill()
        handler.process.wait()

        successor = RecoveryHandler(cluster, 0)
        assert successor.run_commands("wait_for_recovery 10000") == incarnation
        outcomes = []
        for command in ("adopt_lock", "adopt_orphan") * 3:
            result = successor.run_commands(f"{command} row EX")
            if result.isdigit():
                return (
                    False,
                    f"expected: the successor obtains the lock; actual: {command} is granted",
                )
            outcomes.append(f"{command}={result}")
        return True, f"expected: the successor obtains the lock; actual: {', '.join(outcomes)}"


run_reproduction(reproduce)
