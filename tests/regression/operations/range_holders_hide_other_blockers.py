# case: OPS-119
"""More than 20,000 blocking ranges of one name remove other names' holders from `blockers`.

One transaction holds 22,000 ranges of `index` in PR, and a request for all of it waits. Another
transaction on the same node holds `seat` in EX, for which a request waits too. Expected: both
transactions are root blockers, as in 0.5.0.

--control takes 2,000 ranges.
"""

import json
import sys
import time

from harness import Cluster, run_reproduction

RANGE_COUNT = 2000 if "--control" in sys.argv else 22000
BATCH_SIZE = 200


def check_root_blockers():
    with Cluster(2) as cluster:
        range_holder, seat_holder = cluster.connect(0), cluster.connect(0)
        for first_key in range(0, RANGE_COUNT, BATCH_SIZE):
            for key in range(first_key, first_key + BATCH_SIZE):
                range_holder.send("LOCK", "index", "PR", "INTRANGE", key, key + 1)
            assert all(isinstance(range_holder.read_reply(), int) for _ in range(BATCH_SIZE))
        seat_holder.acquire_lock("seat", "EX")
        waiters = {name: cluster.connect(1) for name in ("index", "seat")}
        for name, waiter in waiters.items():
            waiter.send("LOCK", name, "EX")
        time.sleep(2)
        report = json.loads(cluster.run_operator_command("blockers", "--json").stdout)
        roots = {root["transaction"] for root in report["root_blockers"]}
        expected = {holder.execute("TXN.ID") for holder in (range_holder, seat_holder)}
        return roots != expected, f"expected: {sorted(expected)}; actual: {sorted(roots)}"


run_reproduction(check_root_blockers)
