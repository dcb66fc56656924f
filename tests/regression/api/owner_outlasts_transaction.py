# case: API-48
# case: API-55 --leave @race
"""After TXN.END, the locks of its TXN.OWNER still count as a part of the ended transaction.

No fault. Another part of that transaction requests the owner's lock, and is a false victim.
--control omits TXN.OWNER. Otherwise --leave ends the transaction in a leave's grace period.
"""

import sys
import time

from harness import Cluster, run_reproduction


def reproduce_fault():
    with Cluster(2, extra_config="[sessions]\nleave_grace_period_ms = 30000\n") as cluster:
        client, part, holder = cluster.connect(0), cluster.connect(1), cluster.connect(1)
        holder.acquire_lock("busy", "EX")
        assert part.execute("TXN.JOIN", client.execute("TXN.ID")) == "OK"
        client.acquire_lock("page", "EX", "OWNER", 1)
        client.acquire_lock("busy", "EX", "OWNER", 1, "ASYNC")
        assert client.read_push()[0] == "queued"
        if "--control" not in sys.argv:
            assert client.execute("TXN.OWNER", 1) == "OK"
            if "--leave" in sys.argv:
                cluster.nodes[0].terminate()
                time.sleep(0.5)
        assert client.execute("TXN.END") == 0
        code = part.execute("LOCK", "page", "EX", "TIMEOUT", 3000).get_code()
    return code != "TIMEOUT", f"expected TIMEOUT, actual {code}"


run_reproduction(reproduce_fault)
