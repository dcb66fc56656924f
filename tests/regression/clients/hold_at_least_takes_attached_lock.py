# case: CLIENT-15
"""LOCK.ATLEAST returns an attached NOTXN lock, which is not the transaction's.

Trigger: TXN.ATTACH of a cached NL lock, and then LOCK.ATLEAST on its name. No fault is injected.
TXN.END must end the EX that the transaction took. --control omits TXN.ATTACH.
"""

import sys

from harness import Cluster, run_reproduction

IS_CONTROL = "--control" in sys.argv


def run_scenario():
    with Cluster(2) as cluster:
        client, rival = cluster.connect(0), cluster.connect(1)
        cached_lock_id = client.acquire_lock("page/7", "NL", "NOTXN")
        if not IS_CONTROL:
            assert client.execute("TXN.ATTACH", cached_lock_id) == "OK"
        assert client.execute("LOCK.ATLEAST", "page/7", "EX")[2] == "EX"
        released_count = client.execute("TXN.END")
        reply = rival.execute("LOCK", "page/7", "PR", "NOWAIT")
    return (
        not isinstance(reply, int),
        (
            "expected: node 1 gets PR after TXN.END; "
            f"actual: TXN.END released {released_count} locks, and node 1 got {reply}"
        ),
    )


run_reproduction(run_scenario)
