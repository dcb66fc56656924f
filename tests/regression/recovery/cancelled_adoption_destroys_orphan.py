# case: REC-4 @race
"""A socket adoption that is reported as `failed ... CANCELLED` destroys the orphan.

A client sends LOCK ... ADOPT ASYNC, and ends its transaction a random time of about one adoption
later. If the push is `failed` and TXN.END has released 0 locks, nobody has adopted the orphan, so
it must still block EX.

--control sends CANCEL before TXN.END.
"""

import random
import statistics
import sys
import time

from harness import Cluster, run_reproduction

IS_CONTROL = "--control" in sys.argv
TRIAL_COUNT = 6000
MAX_DURATION_S = 60


def reproduce():
    with Cluster(2) as cluster:
        keeper, adopter = cluster.connect(0), cluster.connect(1)

        def start_adoption(name):
            assert (
                keeper.execute("UNLOCK", keeper.acquire_lock(name, "EX", "PERSISTENT"), "ORPHAN")
                == "OK"
            )
            return adopter.acquire_lock(name, "EX", "ADOPT", "ASYNC")

        def measure_adoption(name):
            start_time = time.perf_counter()
            start_adoption(name)
            assert adopter.read_push()[0] == "granted"
            duration_s = time.perf_counter() - start_time
            adopter.execute("TXN.END")
            return duration_s

        max_delay_s = (
            statistics.median(measure_adoption(f"calibration/{index}") for index in range(50)) / 2
        )
        deadline = time.monotonic() + MAX_DURATION_S
        failed_count = lost_count = 0
        for index in range(TRIAL_COUNT):
            if time.monotonic() > deadline:
                break
            name = f"row/{index}"
            lock_id = start_adoption(name)
            end_time = time.perf_counter() + random.uniform(0, max_delay_s)
            while time.perf_counter() < end_time:
                pass
            if IS_CONTROL:
                adopter.execute("CANCEL", lock_id)
            released_count = adopter.execute("TXN.END")
            if adopter.read_push()[0] == "failed" and released_count == 0:
                failed_count += 1
                lost_count += isinstance(keeper.execute("LOCK", name, "EX", "NOWAIT"), int)
        return (
            lost_count != 0,
            (
                f"expected: 0 orphans lost; actual: {lost_count} lost in {failed_count} cancelled"
                " adoptions"
            ),
        )


run_reproduction(reproduce)
