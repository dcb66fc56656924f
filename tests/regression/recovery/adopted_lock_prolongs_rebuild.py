# case: REC-22 @race
"""After complete_recovery(), an adopted lock keeps the whole cluster in its rebuild.

Node 2 holds a row in persistent EX, and is killed. The handler adopts it in PW, completes the
recovery, and repairs for 11 s, while a reader waits for the row. A request that waits for an
unrelated lock must keep waiting.

--control adopts the row in EX.
"""

import sys

from harness import NO_REPLY, Cluster, run_reproduction
from recovery_fixture import HANDLER_CONFIG, RecoveryHandler

ADOPTED_MODE = "EX" if "--control" in sys.argv else "PW"


def reproduce():
    with Cluster(3, extra_config=HANDLER_CONFIG) as cluster:
        handler = RecoveryHandler(cluster, 0)
        waiter, holder, writer = (cluster.connect(node_id) for node_id in range(3))
        writer.acquire_lock("@2/row", "EX", "PERSISTENT")
        cluster.stop_node(2)
        incarnation = handler.wait_for_recovery()
        handler.require_success(f"adopt_lock @2/row {ADOPTED_MODE};complete_recovery {incarnation}")
        holder.acquire_lock("@1/unrelated", "EX")
        holder.send("LOCK", "@2/row", "PR")
        reply = waiter.execute("LOCK", "@1/unrelated", "EX", timeout_s=11)
        is_rebuilding = "rebuild_incomplete" in cluster.run_operator_command("status").stdout
        return (
            reply != NO_REPLY,
            f"expected: the request waits; actual: {reply}, rebuild_incomplete={is_rebuilding}",
        )


run_reproduction(reproduce)
