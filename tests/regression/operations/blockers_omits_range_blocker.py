# case: OPS-105
"""`interlock blockers` names no root blocker if older ranges of that name have once blocked.

Trigger: 30 transactions each hold a range of one name in EX. A plain request for that name times
out. A later request waits for the range of the youngest transaction only.

Expected: `blockers` names that transaction as the root blocker, and counts one holder.

`--control` omits the request that times out.
"""

import json
import sys
import time

import harness

HOLDER_COUNT = 30


def reproduce():
    with harness.Cluster(2) as cluster:
        holders = [cluster.connect(0) for _ in range(HOLDER_COUNT)]
        for key, holder in enumerate(holders):
            holder.acquire_lock("index", "EX", "INTRANGE", key, key + 1)
            time.sleep(0.005)
        waiter = cluster.connect(1)
        if "--control" not in sys.argv:
            assert waiter.execute("LOCK", "index", "PR", "TIMEOUT", 100).startswith("TIMEOUT")
        waiter.acquire_lock("index", "EX", "ASYNC", "INTRANGE", HOLDER_COUNT - 1, HOLDER_COUNT)
        assert waiter.read_push()[0] == "queued"
        time.sleep(0.2)
        print(cluster.run_operator_command("blockers").stdout)
        report = json.loads(cluster.run_operator_command("blockers", "--json").stdout)
        roots = [root["transaction"] for root in report["root_blockers"]]
        return roots != [holders[-1].execute("TXN.ID")], f"root_blockers={roots}"


if __name__ == "__main__":
    harness.run_reproduction(reproduce)
