# case: REC-25
"""A persistent NOTXN lock that is granted as a lock of the TXN.OWNER keeps that transaction's ID.

A purge of the ended transaction then releases its orphan. --control omits TXN.OWNER.
"""

import sys

from harness import Cluster, run_reproduction, wait_until


def run_scenario():
    with Cluster(2) as cluster:
        owner, observer = cluster.connect(0), cluster.connect(1)
        observer.acquire_lock("cache", "EX")
        other_id = owner.execute("TXN.ID")
        owner.acquire_lock("cache", "EX", "OWNER", 1, "PERSISTENT", "ASYNC")
        assert owner.read_push()[0] == "queued"
        if "--control" not in sys.argv:
            assert owner.execute("TXN.OWNER", 1) == "OK"
        assert observer.execute("UNLOCKALL") == 1
        assert owner.read_push()[0] == "granted"
        assert owner.execute("TXN.END") == 0
        owner.close()
        assert wait_until(lambda: observer.execute("ORPHAN.LIST"), 5), "no orphan"
        purged = observer.execute("ORPHAN.PURGE", "TXN", other_id)
    return bool(purged), f"purged with the ended transaction: expected 0, actual {len(purged)}"


run_reproduction(run_scenario)
