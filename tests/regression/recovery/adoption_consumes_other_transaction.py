# case: REC-5
# case: REC-5 --kept-orphan
"""adopt_lock() in one transaction destroys the persistent lock of another transaction.

Two prepared transactions of node 2 hold a table in persistent CW, and node 2 is killed. The handler
joins the first, adopts its lock, commits, and is killed before complete_recovery(). Its successor
repeats these steps. The lock of the second transaction must become an orphan.

With --kept-orphan no handler is killed. The second transaction's PR lock is an orphan that node 2
keeps, and the first transaction holds a plain PR lock.

--control omits the last adoption.
"""

import sys
import time

from harness import Cluster, run_reproduction, wait_until
from recovery_fixture import HANDLER_CONFIG, RecoveryHandler

IS_CONTROL = "--control" in sys.argv
HAS_KEPT_ORPHAN = "--kept-orphan" in sys.argv
MODE = "PR" if HAS_KEPT_ORPHAN else "CW"
NAME = "@1/table"


def reproduce():
    with Cluster(3, extra_config=HANDLER_CONFIG) as cluster:
        handler = RecoveryHandler(cluster, 0)
        first, second, observer = cluster.connect(2), cluster.connect(2), cluster.connect(1)
        second.acquire_lock(NAME, MODE, "PERSISTENT")
        first.acquire_lock(NAME, MODE, *([] if HAS_KEPT_ORPHAN else ["PERSISTENT"]))
        transaction_id = first.execute("TXN.ID")
        replay = f"join_transaction {transaction_id};adopt_lock {NAME} {MODE};end_transaction"
        if HAS_KEPT_ORPHAN:
            second.close()
            assert wait_until(lambda: observer.execute("ORPHAN.LIST") != [], 5)
        cluster.stop_node(2)
        incarnation = handler.wait_for_recovery()
        if not HAS_KEPT_ORPHAN:
            handler.require_success(replay)
            handler.process.kill()
            handler.process.wait()
            handler = RecoveryHandler(cluster, 0)
            assert handler.wait_for_recovery() == incarnation
        time.sleep(0.2)
        if not IS_CONTROL:
            handler.run_commands(replay)
        handler.require_success(f"complete_recovery {incarnation}")
        reply = observer.execute("LOCK", NAME, "EX", "TIMEOUT", 2000)
        orphans = observer.execute("ORPHAN.LIST")
        assert isinstance(orphans, list), orphans
        return (
            isinstance(reply, int),
            f"expected: 1 orphan blocks EX; actual: {len(orphans)} orphans, LOCK EX: {reply}",
        )


run_reproduction(reproduce)
