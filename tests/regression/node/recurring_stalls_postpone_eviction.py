# case: NODE-39
"""Recurring stalls must not postpone the eviction of a paused member.

The disk service stalls for 0.4 s of every 0.8 s, and each stall restarts the observation.
--control: the service does not stall.
"""

import signal
import time

from disk_fixture import IS_CONTROL
from harness import Cluster, run_reproduction


def pause_node_beside_stalls():
    with Cluster(3) as cluster:
        cluster.pause_node(1)
        for _ in range(5):
            cluster.disk.send_signal(signal.SIGCONT if IS_CONTROL else signal.SIGSTOP)
            time.sleep(0.4)
            cluster.disk.send_signal(signal.SIGCONT)
            time.sleep(0.4)
        is_evicted = " evicted" in cluster.read_log("node-0")
        cluster.resume_node(1)
        return not is_evicted, f"is_evicted after 4 s: expected True, actual {is_evicted}"


run_reproduction(pause_node_beside_stalls)
