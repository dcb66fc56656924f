# case: API-50 @race
"""The end of the last transaction within a leave's grace period returns `fenced`.

Short pauses let its acknowledgement arrive in the round in which the leave counts the locks.
--control omits the leave.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from c_api import EX, ReleaseOptions, call_function, get_output
from harness import Cluster, run_reproduction


def run_scenario():
    config = "[sessions]\nleave_grace_period_ms = 30000\n"
    with Cluster(2, extra_config=config) as cluster, ThreadPoolExecutor() as executor:
        node = get_output("node_attach", bytes(cluster.directory / "node-0.sock"))
        transaction = get_output("node_begin_transaction", node, None)
        get_output("transaction_acquire", transaction, b"@1/row", 6, EX, None)
        if "--control" not in sys.argv:
            cluster.nodes[0].terminate()
        time.sleep(0.1)
        cluster.pause_node(1)
        outcome = executor.submit(
            call_function, "transaction_end", transaction, ReleaseOptions(acknowledge=True)
        )
        time.sleep(0.01)
        cluster.pause_node(0)
        cluster.resume_node(1)
        time.sleep(0.01)
        cluster.resume_node(0)
        status = outcome.result()
    return status != "ok", f"transaction_end: expected ok, actual {status}"


run_reproduction(run_scenario)
