# case: DISK-42 @race
"""F6: after a restart of the disk service, leases wait for a TLS connection between all node pairs.

That takes seconds if many nodes share few CPUs. The count of connections shows it on any host.
--control: no restart.
"""

import sys
import time
from pathlib import Path

from harness import Cluster, run_reproduction, wait_until

NODE_COUNT = 16


def read_connection_count():
    """Returns the number of TCP connections that this network namespace has accepted."""
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines()
                     if line.startswith("Tcp:"))
    return int(values[names.index("PassiveOpens")])


def restart_service():
    with Cluster(NODE_COUNT) as cluster:
        clients = [cluster.connect(node_id) for node_id in range(NODE_COUNT)]
        start_time, start_count = time.monotonic(), read_connection_count()
        if "--control" not in sys.argv:
            cluster.disk.terminate()
            cluster.disk.wait()
            cluster.start_disk()
        time.sleep(0.5)
        assert wait_until(
            lambda: all("lease_valid:1" in client.execute("INFO") for client in clients), 30)
        duration_s, count = time.monotonic() - start_time, read_connection_count() - start_count
        pair_count = NODE_COUNT * (NODE_COUNT - 1)
        return count >= pair_count, (
            f"expected: fewer than {pair_count} connections; actual: {count} in {duration_s:.1f} s")


run_reproduction(restart_service)
