# case: REC-29
# case: REC-29 --purge
"""A client adopts a failed node's persistent lock before its recovery is complete.

Node 2 uses "row" until it masters it, holds it as a persistent EX, and is killed. The attached
handler adopts the lock in its exact mode, and dies before complete_recovery(). ADOPT must then
get TRYAGAIN. It is granted, the client writes and releases, and the successor handler's replay
of node 2's log then overwrites that write.

--purge purges instead, on a name that node 1 masters. --control: the handler dies without an
adoption. --other-master: node 1 masters the name.
"""

import sys
import time

from harness import Cluster, run_reproduction
from recovery_fixture import HANDLER_CONFIG, RecoveryHandler

NAME = "@1/row" if {"--purge", "--other-master"} & set(sys.argv) else "row"


def reproduce():
    with Cluster(3, extra_config=HANDLER_CONFIG) as cluster:
        handler = RecoveryHandler(cluster, 0)
        client, owner = cluster.connect(1), cluster.connect(2)
        for _ in range(20 if NAME == "row" else 0):
            assert owner.execute("UNLOCK", owner.acquire_lock(NAME, "EX")) == "OK"
        owner.acquire_lock(NAME, "EX", "PERSISTENT")
        transaction_id = owner.execute("TXN.ID")
        cluster.stop_node(2)
        incarnation = handler.wait_for_recovery()
        if "--control" not in sys.argv:
            handler.require_success(f"adopt_lock {NAME} EX")
        handler.process.kill()
        time.sleep(0.5)
        successor = RecoveryHandler(cluster, 0)
        assert successor.wait_for_recovery() == incarnation
        if "--purge" in sys.argv:
            outcome = client.execute("ORPHAN.PURGE", "TXN", transaction_id)
            return isinstance(outcome, list), f"expected: TRYAGAIN; actual: {outcome}"
        assert client.execute("TXN.JOIN", transaction_id) == "OK"
        outcome = client.execute("LOCK", NAME, "EX", "ADOPT")
        if not isinstance(outcome, int):
            return outcome.get_code() != "TRYAGAIN", f"expected: TRYAGAIN; actual: {outcome}"
        assert client.execute("DISK.WRITE", 0, "new", NAME) == "OK"
        assert client.execute("TXN.END") == 1
        successor.require_success(f"write_disk 0 old;complete_recovery {incarnation}")
        client.acquire_lock(NAME, "PR")
        data = client.execute("DISK.READ", 0, 3)
        return True, f"expected: TRYAGAIN; actual: a grant, and the confirmed 'new' is {data!r}"


run_reproduction(reproduce)
