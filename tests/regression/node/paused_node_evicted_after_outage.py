# case: NODE-35
"""With a lease of 5 s, a node that pauses during a disk outage is evicted when the disk returns.

It resumes up to 0.2 s after the disk. --control omits the node's pause.
"""

import signal
import sys
import time

from harness import Cluster, run_reproduction


def reproduce():
    with Cluster(3, extra_config="[timing]\nlease_period_ms = 5000\n") as cluster:
        for trial_index in range(10):
            node_id = trial_index % 3
            cluster.disk.send_signal(signal.SIGSTOP)
            if "--control" not in sys.argv:
                cluster.pause_node(node_id)
            time.sleep(1.1 + trial_index * 0.09)
            cluster.disk.send_signal(signal.SIGCONT)
            time.sleep(0.2 - trial_index * 0.01)
            cluster.resume_node(node_id)
            time.sleep(1.5)
            if "evicted" in cluster.run_operator_command("events").stdout:
                return True, f"a node was evicted at {trial_index=}"
    return False, "no node was evicted"


run_reproduction(reproduce)
