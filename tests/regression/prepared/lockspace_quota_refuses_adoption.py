# case: PREP-13
"""The quota `--max-lock-count` must not refuse an adoption.

Trigger: a transaction with 20 locks is prepared and orphaned in a lockspace. Other sessions then
use the lockspace's whole quota on each node, as those that wait for the orphans do.
Expected: TXN.ADOPT and LOCK ADOPT succeed, since "an adoption is never refused"
(docs/reference/lockspaces.md). With --control, the other sessions use half of the quota.
"""

import sys

from harness import Cluster, ErrorReply, run_reproduction
from prepared_fixture import require_command

QUOTA = 100


def connect_to_lockspace(cluster, node_id):
    client = cluster.connect(node_id)
    assert client.execute("SELECT", "sales") == "OK"
    return client


def reproduce():
    with Cluster(2) as cluster:
        require_command(cluster, "lockspace", "create", "sales", "--users", "all",
                        "--max-lock-count", QUOTA)
        holder = connect_to_lockspace(cluster, 0)
        holder.acquire_lock("single", "EX", "PERSISTENT", "NOTXN")
        for index in range(20):
            holder.acquire_lock(f"seat/{index}", "EX")
        assert holder.execute("TXN.PREPARE", "sale-1") == "OK"
        assert holder.execute("UNLOCKALL", "ORPHAN") == 21

        waiters = [connect_to_lockspace(cluster, 1)
                   for _ in range(QUOTA // 2 if "--control" in sys.argv else QUOTA)]
        for waiter in waiters:
            waiter.acquire_lock("seat/0", "EX", "ASYNC")
            assert waiter.read_push()[0] == "queued"

        adopter = connect_to_lockspace(cluster, 1)
        replies = [adopter.execute("TXN.ADOPT", "sale-1"),
                   adopter.execute("LOCK", "single", "EX", "ADOPT", "NOTXN")]
        errors = [reply for reply in replies if isinstance(reply, ErrorReply)]
        return bool(errors), f"{len(errors)} of 2 adoptions were refused: {errors}"


run_reproduction(reproduce)
