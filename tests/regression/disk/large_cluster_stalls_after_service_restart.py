# case: DISK-26 @race @manual
"""F6, K3: after one restart of the disk service, a large cluster is slow to regain its leases.

Each of 40 nodes opens a TLS connection to every other node for each attempt of its split check.
--control: no restart.
"""

import sys
import time

from harness import Cluster, run_reproduction

NODE_COUNT = 40
TIMEOUT_S = 20


def restart_service():
    with Cluster(NODE_COUNT) as cluster:
        holders = [cluster.connect(node_id) for node_id in range(NODE_COUNT)]
        for node_id, holder in enumerate(holders):
            holder.acquire_lock(f"seat/{node_id}", "EX")
        time.sleep(3)
        if "--control" not in sys.argv:
            cluster.disk.terminate()
            cluster.disk.wait()
            cluster.start_disk()
        start_time = time.monotonic()
        while True:
            time.sleep(0.5)
            lease_count = sum("lease_valid:1" in holder.execute("INFO") for holder in holders)
            duration_s = time.monotonic() - start_time
            if lease_count == NODE_COUNT or duration_s > TIMEOUT_S:
                break
        eviction_count = cluster.run_operator_command("events").stdout.count("evicted")
        return duration_s > 7.5 or eviction_count > 0, (
            f"{lease_count} valid leases after {duration_s:.1f} s; {eviction_count} evictions")


run_reproduction(restart_service)
