# case: API-48
# case: API-55 --leave @race
"""After TXN.END, a LOCK.GROUP with TXN still counts as a part of the ended transaction.

No fault. Another part of that transaction requests the group's lock, and is a false victim.
--control groups the lock after TXN.END. Otherwise --leave runs both in a leave's grace period.
"""

import sys
import time

from harness import Cluster, run_reproduction


def reproduce_fault():
    with Cluster(2, extra_config="[sessions]\nleave_grace_period_ms = 30000\n") as cluster:
        client, part, holder = cluster.connect(0), cluster.connect(1), cluster.connect(1)
        holder.acquire_lock("busy", "EX")
        assert part.execute("TXN.JOIN", client.execute("TXN.ID")) == "OK"
        page_id = client.acquire_lock("page", "EX", "NOTXN")
        request_id = client.acquire_lock("busy", "EX", "NOTXN", "ASYNC")
        commands = [("LOCK.GROUP", request_id, "TXN", page_id), ("TXN.END",)]
        if "--leave" in sys.argv and "--control" not in sys.argv:
            cluster.nodes[0].terminate()
            time.sleep(0.5)
        for command in reversed(commands) if "--control" in sys.argv else commands:
            assert isinstance(client.execute(*command), int)
        code = part.execute("LOCK", "page", "EX", "TIMEOUT", 3000).get_code()
    return code != "TIMEOUT", f"expected TIMEOUT, actual {code}"


run_reproduction(reproduce_fault)
