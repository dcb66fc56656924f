# case: REC-25
"""TXN.LABEL gives an attached persistent lock the transaction's ID for good.

The NOTXN lock is detached again, and LOCK.QUERY shows its own ID. Its orphan nevertheless has the
ID of the ended transaction, so a listing by its own ID misses it, and a purge of that transaction
releases it. --control omits TXN.LABEL.
"""

import sys

from harness import Cluster, run_reproduction, wait_until


def get_transaction_id(locks):
    (lock,) = locks
    return dict(zip(lock[::2], lock[1::2]))["transaction"]


def run_scenario():
    with Cluster(2) as cluster:
        owner, observer = cluster.connect(0), cluster.connect(1)
        lock = owner.acquire_lock("cache", "EX", "NOTXN", "PERSISTENT")
        own_id = get_transaction_id(observer.execute("LOCK.QUERY", "cache"))
        other_id = owner.execute("TXN.ID")
        assert owner.execute("TXN.ATTACH", lock) == "OK"
        if "--control" not in sys.argv:
            assert owner.execute("TXN.LABEL", "booking") == "OK"
        assert owner.execute("TXN.DETACH", lock) == "OK"
        assert owner.execute("TXN.END") == 0
        assert get_transaction_id(observer.execute("LOCK.QUERY", "cache")) == own_id
        owner.close()
        assert wait_until(lambda: observer.execute("ORPHAN.LIST"), 5), "no orphan"
        listed_count = len(observer.execute("ORPHAN.LIST", "TXN", own_id))
        purged = observer.execute("ORPHAN.PURGE", "TXN", other_id)
        reply = observer.execute("LOCK", "cache", "EX", "NOWAIT")
    return listed_count != 1 or isinstance(reply, int), (
        f"orphans with the lock's ID: expected 1, actual {listed_count};"
        f" purged with the ended transaction: expected 0, actual {len(purged)}; EX: {reply}"
    )


run_reproduction(run_scenario)
