# case: NODE-108 @race @manual
"""Many nodes on the disk service's host starve it with their real-time priority.

NODE_COUNT nodes and the disk service share 4 CPUs, and a process on each node takes LOCK_COUNT
locks that conflict with nothing. Expected: no lease lapses for MAX_LAPSE_S.
--control runs the nodes without the privilege for real-time priority.
"""

import re
import select
import sys
import time
from datetime import datetime

from harness import BINARY, Cluster, run_reproduction
from stress_fixture import Driver

NODE_COUNT = 36
LOCK_COUNT = 30_000
MAX_LAPSE_S = 7.5  # From then on requests get `retryable`.
UNPRIVILEGED_PREFIX = ("prlimit", "--rtprio=0", "setpriv", "--bounding-set=-sys_nice")


class SharedHostCluster(Cluster):
    def start_node(self, node_id):
        prefix = UNPRIVILEGED_PREFIX if "--control" in sys.argv else ()
        self.nodes[node_id] = self.start_process(
            f"node-{node_id}", *prefix, BINARY, "node", "--config", self.get_config_path(node_id),
            "--id", node_id)


def find_longest_lapse_s(log):
    """Includes a lapse that has not ended."""
    lapses_s = [int(lapse_ms) / 1000 for lapse_ms in re.findall(r"lapse_ms=(\d+)", log)]
    lines = [line for line in log.splitlines() if "disk outage" in line]
    if lines and "has lapsed" in lines[-1]:
        lapses_s.append(time.time() - datetime.fromisoformat(lines[-1].split()[0]).timestamp())
    return max(lapses_s, default=0)


def reproduce():
    with SharedHostCluster(NODE_COUNT) as cluster:
        drivers = [Driver(cluster, node_id) for node_id in range(NODE_COUNT)]
        for node_id, driver in enumerate(drivers):
            driver.send_command(f"request row/{node_id}/", LOCK_COUNT, LOCK_COUNT, "EX 0 - 0")
        outputs = [driver.process.stdout for driver in drivers]
        start_time, lapse_s, finished_count = time.monotonic(), 0, 0
        while (lapse_s <= MAX_LAPSE_S and finished_count < NODE_COUNT
               and time.monotonic() - start_time < 60):
            time.sleep(1)
            finished_count = len(select.select(outputs, [], [], 0)[0])
            lapse_s = max(find_longest_lapse_s(cluster.read_log(f"node-{node_id}"))
                          for node_id in range(NODE_COUNT))
        duration_s = time.monotonic() - start_time
    return lapse_s > MAX_LAPSE_S, (
        f"finished processes after {duration_s:.0f} s: {finished_count} of {NODE_COUNT}; "
        f"longest lapse: {lapse_s:.1f} s")


run_reproduction(reproduce)
