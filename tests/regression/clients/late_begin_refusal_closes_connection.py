# case: CLIENT-9 @race
"""A TRYAGAIN that answers begin_transaction() after 0.5 s ends every lock.

Node 0 is at max_transaction_count. Trigger: it is paused for 0.6 s, which does not evict it.
--control omits the pause.
"""

import sys
import threading

from harness import Cluster, run_reproduction

import interlock

IS_CONTROL = "--control" in sys.argv


def run_scenario():
    with Cluster(
        2, extra_config="[limits]\nmax_transaction_count = 1\n"
    ) as cluster, interlock.Client(cluster.directory / "node-0.sock") as client:
        other_session, rival = cluster.connect(0), cluster.connect(1)
        cached_lock = client.acquire("page/7", "EX")
        other_session.acquire_lock("seat/1", "EX")
        other_session.execute("DISK.READ", 0, 1)
        if not IS_CONTROL:
            cluster.pause_node(0)
            threading.Timer(0.6, cluster.resume_node, [0]).start()
        outcome = "no error"
        try:
            with client.begin_transaction() as transaction:
                transaction.acquire("seat/2", "EX")
        except interlock.InterlockError as error:
            outcome = type(error).__name__
        assert other_session.get_info()["rejoin_count"] == "0", "node 0 was evicted"
        is_lost = isinstance(rival.execute("LOCK", cached_lock.name, "EX", "TIMEOUT", 1000), int)
    return (
        is_lost,
        (
            "expected: TryAgainError, and page/7 stays held; "
            f"actual: {outcome}, node 1 got page/7 in EX: {is_lost}"
        ),
    )


run_reproduction(run_scenario)
