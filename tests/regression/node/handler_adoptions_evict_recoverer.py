# case: NODE-23 @race
"""A recovery handler that adopts the table locks of many prepared transactions gets its node
evicted.

TRANSACTION_COUNT transactions of node 2 each have a persistent CW on one table. Node 2 is
killed. The handler joins each transaction and calls adopt_lock, and polls afterwards. Usage:
[--held] [--control]. Without --held, the locks are orphans before the kill. --control polls
after every 16 adoptions.
"""

import resource
import sys

from harness import Cluster, run_reproduction
from recovery_fixture import HANDLER_CONFIG, RecoveryHandler

TRANSACTION_COUNT = 15000
MAX_PENDING_COUNT = 16 if "--control" in sys.argv else TRANSACTION_COUNT


def reproduce():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with Cluster(3, extra_config=HANDLER_CONFIG) as cluster:
        handler = RecoveryHandler(cluster, 0)
        clients = [cluster.connect(2)]
        for _ in range(TRANSACTION_COUNT):
            clients[-1].acquire_lock("table", "CW", "PERSISTENT")
            if "--held" in sys.argv:
                clients.append(cluster.connect(2))
            else:
                assert clients[-1].execute("TXN.END", "ORPHAN") == 1
        cluster.stop_node(2)
        incarnation = handler.wait_for_recovery()
        outcome = handler.run_commands(
            f"adopt_all_locks table {MAX_PENDING_COUNT};complete_recovery {incarnation}")
        return (outcome != f"{TRANSACTION_COUNT};ok",
                f"expected: {TRANSACTION_COUNT};ok; actual: {outcome}")


run_reproduction(reproduce)
