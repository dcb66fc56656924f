# case: REC-47 @race
"""A queued FAILRETAINED request waits for a recovery once a later conversion goes ahead of it.

--control queues the conversion first.
"""

import sys
import time

from harness import Cluster, run_reproduction
from recovery_fixture import HANDLER_CONFIG


def reproduce():
    with Cluster(3, extra_config=HANDLER_CONFIG) as cluster:
        name = "@0/table"
        failed, writer, converter, reader = map(cluster.connect, (2, 0, 1, 1))
        failed.acquire_lock(name, "CR", "PERSISTENT")
        writer.acquire_lock(name, "CW")
        converted_lock = converter.acquire_lock(name, "CR")
        cluster.stop_node(2)
        time.sleep(1)
        steps = [
            lambda: reader.send("LOCK", name, "PR", "FAILRETAINED"),
            lambda: converter.send("CONVERT", converted_lock, "EX"),
        ]
        start_time = time.monotonic()
        for step in reversed(steps) if "--control" in sys.argv else steps:
            step()
            time.sleep(0.1)
        writer.execute("TXN.END")
        outcome = reader.read_reply()
        duration_s = time.monotonic() - start_time
        return duration_s > 2, f"FAILRETAINED request after {duration_s:.1f} s: {outcome}"


run_reproduction(reproduce)
