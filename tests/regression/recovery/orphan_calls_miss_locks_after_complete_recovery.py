# case: REC-10 @race
"""After complete_recovery() has returned, orphan calls succeed with a part of a transaction's
locks.

Node 2 has three prepared transactions, with LOCK_COUNT, 1 and 1 persistent locks, and is killed.
The handler calls complete_recovery(). It then purges one transaction, adopts the lock of the
second, and lists the orphans of the third. Each call must see all locks, or fail with `retryable`,
after which the script repeats it.

--control waits 2 s after complete_recovery().
"""

import sys
import time

from harness import Cluster, run_reproduction
from recovery_fixture import RecoveryHandler

IS_CONTROL = "--control" in sys.argv
HANDLER_CONFIG = "[sessions]\nhas_recovery_handler = true\n"
LOCK_COUNT = 3000


def reproduce():
    with Cluster(3, extra_config=HANDLER_CONFIG) as cluster:
        handler = RecoveryHandler(cluster, 0)
        large_client, small_client, adopted_client = (cluster.connect(2) for _ in range(3))
        large_id, small_id = large_client.execute("TXN.ID"), small_client.execute("TXN.ID")
        for index in range(LOCK_COUNT):
            large_client.acquire_lock(f"seat/{index}", "EX", "PERSISTENT")
        small_client.acquire_lock("ticket/1", "EX", "PERSISTENT")
        adopted_client.acquire_lock("ticket/2", "EX", "PERSISTENT")
        cluster.stop_node(2)
        incarnation = handler.run_commands("wait_for_recovery 10000")
        assert incarnation.startswith("2 "), incarnation
        commands = [
            f"complete_recovery {incarnation}",
            f"purge_orphans {small_id}",
            "adopt_orphan ticket/2 EX",
            f"list_orphans {large_id}",
        ]
        if IS_CONTROL:
            results = [handler.run_commands(commands[0])]
            time.sleep(2)
            results += handler.run_commands(";".join(commands[1:])).split(";")
        else:
            results = handler.run_commands(";".join(commands)).split(";")
        assert results[0] == "ok", results
        time.sleep(2)
        _, purged_count, adoption, listed_count = (
            handler.run_commands(command) if result == "retryable" else result
            for command, result in zip(commands, results)
        )
        adoption = "granted" if adoption.isdigit() else adoption
        remaining_count = handler.run_commands(f"list_orphans {small_id}")
        expected = f"purged 1 (0 remain), adoption granted, listed {LOCK_COUNT}"
        actual = (
            f"purged {purged_count} ({remaining_count} remain), adoption {adoption}, listed"
            f" {listed_count}"
        )
        return actual != expected, f"expected: {expected}; actual: {actual}"


run_reproduction(reproduce)
