# case: PREP-13
"""At its lockspace's lock quota, a node refuses adoptions.

Trigger: the lockspace `sales` has `--max-lock-count 8`. It has an orphan and a prepared
transaction, and 8 requests of node 0 wait for those. A session on node 0 adopts both.

Expected: "Orphans do not count, and an adoption is never refused" (docs/reference/lockspaces.md).
So `LOCK ... ADOPT` and `TXN.ADOPT` succeed. The waiters can only end after that.

`--control` has 4 waiters.
"""

import sys

import harness

QUOTA = 8


def connect(cluster, node_id):
    client = cluster.connect(node_id)
    assert client.execute("SELECT", "sales") == "OK"
    return client


def reproduce():
    waiter_count = 4 if "--control" in sys.argv else QUOTA
    with harness.Cluster(2) as cluster:
        result = cluster.run_operator_command(
            "lockspace", "create", "sales", "--users", "all", "--max-lock-count", QUOTA)
        assert result.returncode == 0, result
        owner = connect(cluster, 1)
        owner.acquire_lock("seat/1", "EX", "PERSISTENT")
        assert owner.execute("TXN.END", "ORPHAN") == 1
        owner.acquire_lock("seat/2", "EX")
        assert owner.execute("TXN.PREPARE", "sale-4711") == "OK"
        assert owner.execute("TXN.END", "ORPHAN") == 1
        assert len(owner.execute("ORPHAN.LIST")) == 2

        waiters = [connect(cluster, 0) for _ in range(waiter_count)]
        for index, waiter in enumerate(waiters):
            waiter.acquire_lock(f"seat/{1 + index % 2}", "PR", "ASYNC")
            assert waiter.read_push()[0] == "queued"
        adopters = [connect(cluster, 0), connect(cluster, 0)]
        replies = {"LOCK ADOPT": adopters[0].execute("LOCK", "seat/1", "EX", "ADOPT"),
                   "TXN.ADOPT": adopters[1].execute("TXN.ADOPT", "sale-4711")}
        refusals = [f"{command}: {reply}" for command, reply in replies.items()
                    if isinstance(reply, str)]
        return bool(refusals), "; ".join(refusals) or "both adoptions have succeeded"


if __name__ == "__main__":
    harness.run_reproduction(reproduce)
