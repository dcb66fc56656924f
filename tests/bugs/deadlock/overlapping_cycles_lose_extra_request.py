"""Overlapping cycles with no common request lose three requests, where two would suffice.

Each of two writers holds a row, and requests a table that the other writer and two readers hold in
PR. Those readers wait for its row. The node is paused, so that it reads both requests at once.

--control: neither writer holds a table, so the cycles of each have a common request.
"""

import sys
import time

from harness import NO_REPLY, Cluster, run_reproduction


def reproduce():
    with Cluster(1) as cluster:
        writers = [cluster.connect(0) for _ in range(2)]
        readers = [cluster.connect(0) for _ in range(4)]
        for index, writer in enumerate(writers):
            writer.acquire_lock(f"row/{index}", "EX")
            if "--control" not in sys.argv:
                writer.acquire_lock(f"table/{1 - index}", "PR")
        for index, reader in enumerate(readers):
            reader.acquire_lock(f"table/{index % 2}", "PR")
            reader.acquire_lock(f"row/{index % 2}", "PR", "ASYNC")
            assert reader.read_push()[0] == "queued"
        cluster.pause_node(0)
        for index, writer in enumerate(writers):
            writer.send("LOCK", f"table/{index}", "EX", "ASYNC")
        cluster.resume_node(0)
        time.sleep(2)
        victim_count = 0
        for client in writers + readers:
            while (push := client.read_push(0.05)) != NO_REPLY:
                victim_count += push[-1] == "DEADLOCK"
    return victim_count != 2, f"deadlock errors: expected 2, actual {victim_count}"


run_reproduction(reproduce)
