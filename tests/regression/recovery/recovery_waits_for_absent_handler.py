# case: REC-12 @race
"""A recovery is assigned to a node whose handler process is down, although another node has one.

Control: both handler processes run.
"""

import sys
import time

from client_program import AttachedProcess
from harness import Cluster, run_reproduction


def run_case():
    with Cluster(3, extra_config="[sessions]\nhas_recovery_handler = true\n") as cluster:
        handlers = [AttachedProcess(cluster, node_id) for node_id in (0, 1)]
        for handler in handlers:
            assert handler.execute("subscribe_membership") == "ok"
        writer = cluster.connect(2)
        writer.acquire_lock("@1/seat", "EX")
        if "--control" not in sys.argv:
            handlers.pop(0).process.kill()
        time.sleep(2)
        cluster.stop_node(2)
        start_time = time.monotonic()
        client = cluster.connect(1)
        while (elapsed_s := time.monotonic() - start_time) < 25:
            for handler in handlers:
                if handler.wait_for_event(["recovery_requested"], 50) != "none":
                    assert handler.execute("complete_recovery") == "ok"
            if isinstance(client.execute("LOCK", "@1/seat", "EX", "TIMEOUT", 200), int):
                return False, f"expected a recovery within 25 s, actual after {elapsed_s:.1f} s"
        print(cluster.run_operator_command("status").stdout)
        return True, "expected a recovery by the handler of node 1 within 25 s, actual none"


run_reproduction(run_case)
