# case: NODE-25 @race
"""A survivor's demotion during a recovery blocks a name that the failed node never locked.

With --control, the survivor is not paused.
"""

import signal
import sys
import time

from harness import Cluster, run_reproduction


def reproduce_fault():
    with Cluster(4, extra_config="[sessions]\nhas_recovery_handler = true\n") as cluster:
        time.sleep(2)
        cluster.stop_node(3)
        time.sleep(2)
        if "--control" not in sys.argv:
            cluster.nodes[1].send_signal(signal.SIGSTOP)
            time.sleep(0.2)
            cluster.nodes[1].send_signal(signal.SIGCONT)
        reply = cluster.connect(0).execute("LOCK", "@1/unrelated", "EX", "TIMEOUT", 2000)
        return not isinstance(reply, int), f"expected: a grant; actual: {reply}"


run_reproduction(reproduce_fault)
