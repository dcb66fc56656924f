# case: REC-100
# case: REC-100 --leave
"""If the only member with a recovery handler fails during the recovery of a node without one, that
recovery is dropped, and the retained locks are granted although nobody has completed it.

Only node 0 has has_recovery_handler. Node 2 crashes with an EX lock, and the handler of node 0 gets
recovery_requested. Node 0 then crashes too, or leaves with --leave, as the manual advises after a
failed replay. Expected: the lock stays retained until a handler completes the recovery of node 2,
which the restarted node 0 repeats. With --control, node 2 has the setting too.
"""

import signal
import sys
import time

from harness import Cluster, run_reproduction, wait_until
from recovery_fixture import HANDLER_CONFIG, RecoveryHandler


def run_case():
    cluster = Cluster(3)
    for node_id in (0, 2) if "--control" in sys.argv else (0,):
        config_path = cluster.get_config_path(node_id)
        config_path.write_text(config_path.read_text() + HANDLER_CONFIG)
    cluster.embedded_ids = (None,)  # Skips the health check, which reports the different settings.
    with cluster:
        waiter = cluster.connect(1)
        assert wait_until(lambda: waiter.get_info()["member_ids"] == "0,1,2", 20)
        handler = RecoveryHandler(cluster, 0)
        writer = cluster.connect(2)
        writer.acquire_lock("seat", "EX")
        time.sleep(1)
        cluster.stop_node(2)
        incarnation = handler.wait_for_recovery()
        assert incarnation.startswith("2 "), incarnation
        reply = waiter.execute("LOCK", "seat", "EX", "TIMEOUT", 500)
        assert str(reply).startswith("TIMEOUT"), f"expected a retained lock, actual {reply}"
        cluster.stop_node(0, signal.SIGTERM if "--leave" in sys.argv else signal.SIGKILL)
        reply = waiter.execute("LOCK", "seat", "EX", "TIMEOUT", 4000)
        cluster.start_node(0)
        assert wait_until(lambda: waiter.get_info()["member_ids"] == "0,1", 20)
        time.sleep(1)
        handler = RecoveryHandler(cluster, 0)
        recoveries = [handler.run_commands("wait_for_recovery 2000") for _ in range(2)]
        return (isinstance(reply, int) or incarnation not in recoveries,
                f"expected no grant, and a repeated recovery of '{incarnation}'; actual: LOCK "
                f"returned {reply!r}, and the next handler got {recoveries}")


run_reproduction(run_case)
