# case: DL-11 @race
# case: DL-14 --period @race
"""Conversion deadlocks on one seat start a thrashing period, which refuses waiters on no cycle.

Every transaction locks its seats in ascending order. Two PR holders of the last seat convert to EX,
and the victim retries, while 40 transactions with a contended seat each wait for that one.

--period checks that no period begins. --control leaves the victim's conversions out.
"""

import sys
import time

from harness import Cluster, run_reproduction
from thrashing import CHAINED_COUNT


def reproduce() -> tuple[bool, str]:
    last_seat = f"seat/{CHAINED_COUNT}"
    with Cluster(1) as cluster:
        survivor, victim, blocked = (cluster.connect(0) for _ in range(3))
        lock_id = victim.acquire_lock(last_seat, "PR")
        survivor.execute("CONVERT", survivor.acquire_lock(last_seat, "PR"), "EX", "ASYNC")
        assert survivor.read_push()[0] == "queued"
        waiters = [cluster.connect(0) for _ in range(CHAINED_COUNT)]
        for index, waiter in enumerate(waiters):
            waiter.acquire_lock(f"seat/{index}", "EX")
            blocked.acquire_lock(f"seat/{index}", "EX", "ASYNC", "NOTXN")
            waiter.send("LOCK", last_seat, "PR")
        end_time = time.monotonic() + 3
        while time.monotonic() < end_time:
            if "--control" not in sys.argv:
                assert victim.execute("CONVERT", lock_id, "EX") != "OK"
            time.sleep(0.01)
        if "--period" in sys.argv:
            has_period = "thrashing" in cluster.run_operator_command("status").stdout
            return has_period, f"expected no thrashing period; actual has_period={has_period}"
        refused_count = sum(
            str(waiter.read_reply(0.01)).startswith("TRYAGAIN") for waiter in waiters
        )
    return refused_count != 0, f"refused waiters: expected 0, actual {refused_count}"


run_reproduction(reproduce)
