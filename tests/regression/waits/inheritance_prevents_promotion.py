# case: WAIT-5 @race
"""A rejoined node masters nothing while the persistent locks of a repaired node are inherited.

The inheritance of many locks takes seconds, and the remaining masters then carry the whole load.
Here one lock prolongs it: node 2 holds a row in persistent EX and is killed, and the handler adopts
the row in PW and completes the recovery. Node 2 starts again, and must be promoted within 10 s.

--control adopts the row in EX, which leaves nothing to inherit.
"""

import sys

from harness import Cluster, run_reproduction, wait_until
from recovery_fixture import HANDLER_CONFIG, RecoveryHandler

ADOPTED_MODE = "EX" if "--control" in sys.argv else "PW"


def reproduce():
    with Cluster(3, extra_config=HANDLER_CONFIG) as cluster:
        handler = RecoveryHandler(cluster, 0)
        writer, reader = cluster.connect(2), cluster.connect(1)
        writer.acquire_lock("@2/row", "EX", "PERSISTENT")
        cluster.stop_node(2)
        incarnation = handler.wait_for_recovery()
        handler.require_success(f"adopt_lock @2/row {ADOPTED_MODE};complete_recovery {incarnation}")
        cluster.start_node(2)

        def is_promoted():
            lines = cluster.run_operator_command("events").stdout.splitlines()
            return any("node 2 " in line and " promoted " in line for line in lines)

        if not wait_until(is_promoted, 10):
            return True, "expected: node 2 is promoted within 10 s; actual: it is still demoted"
        replies = [
            reader.execute("LOCK", name, mode, "TIMEOUT", 3000)
            for name, mode in (("@2/free", "EX"), ("@2/row", "PR"))
        ]
        are_granted = [isinstance(reply, int) for reply in replies]
        return are_granted != [True, False], f"expected: only @2/free is granted; actual: {replies}"


run_reproduction(reproduce)
