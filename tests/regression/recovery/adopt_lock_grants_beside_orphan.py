# case: REC-9 @race
"""adopt_lock() on a failed keeper's orphan leaves two EX holders on one resource.

Node 2 keeps an EX orphan on "row", and is killed. list_retained_locks() reports it as a persistent
EX lock, like any other. The handler adopts it and completes the recovery. The adoption must either
fail, or take the lock over.

--control leaves the persistent lock with its connection, so it is no orphan when node 2 is killed.
"""

import sys
import time

from harness import Cluster, run_reproduction, wait_until
from recovery_fixture import RecoveryHandler

IS_CONTROL = "--control" in sys.argv
HANDLER_CONFIG = "[sessions]\nhas_recovery_handler = true\n"


def reproduce():
    with Cluster(3, extra_config=HANDLER_CONFIG) as cluster:
        handler = RecoveryHandler(cluster, 0)
        client = cluster.connect(2)
        client.acquire_lock("row", "EX", "PERSISTENT")
        if not IS_CONTROL:
            assert client.execute("TXN.END", "ORPHAN") == 1
        cluster.stop_node(2)
        incarnation = handler.run_commands("wait_for_recovery 10000")
        assert incarnation.startswith("2 "), incarnation
        print("list_retained_locks:", handler.run_commands(f"list_retained_locks {incarnation}"))
        print("adopt_lock:", handler.run_commands("adopt_lock row EX"))
        assert handler.run_commands(f"complete_recovery {incarnation}") == "ok"
        assert wait_until(
            lambda: "recovery_pending" not in cluster.run_operator_command("status").stdout, 10
        )
        time.sleep(1)
        holders = [
            dict(zip(fields[::2], fields[1::2]))
            for fields in cluster.connect(1).execute("LOCK.QUERY", "row")
        ]
        print(*holders, sep="\n")
        holder_count = sum(
            holder["held_mode"] == "EX" and not holder["is_retained"] for holder in holders
        )
        return (
            holder_count != 1,
            f"expected: 1 holder in EX after the recovery; actual: {holder_count}",
        )


run_reproduction(reproduce)
