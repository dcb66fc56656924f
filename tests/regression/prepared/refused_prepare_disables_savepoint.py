# case: PREP-25
"""A refused second prepare disables a savepoint that was created after the first one.

Expected: the refusal leaves the transaction "Unchanged", so the rollback releases the later lock.

--control omits the second prepare.
"""

import sys

from harness import Cluster, ErrorReply, run_reproduction


def run_scenario():
    with Cluster(1) as cluster:
        client = cluster.connect(0)
        client.acquire_lock("seat/1", "EX")
        assert client.execute("TXN.PREPARE", "sale-1") == "OK"
        savepoint = client.execute("TXN.SAVEPOINT")
        client.acquire_lock("seat/2", "EX")
        if "--control" not in sys.argv:
            assert isinstance(client.execute("TXN.PREPARE", "sale-1"), ErrorReply)
        reply = client.execute("TXN.ROLLBACK", savepoint)
        return isinstance(reply, ErrorReply), f"TXN.ROLLBACK: {reply}"


run_reproduction(run_scenario)
