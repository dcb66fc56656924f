# case: RBD-13 @exclusive
"""P2, C2: a node that rejoins while the OSDs stall leaks one Ceph client with each attempt.

Node 1 is paused until it is evicted, and resumes while all OSDs are paused. Each attempt to open
the image ends after 12 s, and leaves its threads and sockets behind. Expected: the number of
threads does not keep rising.

--control: the OSDs keep running.
"""

import os
import sys
import time

from ceph_fixture import create_rbd_cluster, local_ceph, start_ceph_cluster
from harness import run_reproduction
from support.cluster import get_resident_size, pause_process

ATTEMPT_TIME_S = 12.1
MAX_ADDED_THREAD_COUNT = 20


def rejoin_during_stall():
    with start_ceph_cluster() as ceph, create_rbd_cluster(ceph, 2) as cluster:
        process = cluster.start().nodes[1]
        for name in [] if "--control" in sys.argv else local_ceph.OSD_NAMES:
            pause_process(ceph.daemons[name])
        cluster.pause_node(1)
        cluster.wait_for_departure(1, 0)
        cluster.resume_node(1)
        time.sleep(ATTEMPT_TIME_S / 2)
        samples = []
        for index in range(4):
            time.sleep(ATTEMPT_TIME_S if index != 0 else 0)
            if process.poll() is not None:
                return False, f"the node has exited with {process.returncode}"
            samples.append((len(os.listdir(f"/proc/{process.pid}/task")),
                            len(os.listdir(f"/proc/{process.pid}/fd")),
                            get_resident_size(process) >> 20))
    return samples[-1][0] - samples[0][0] > MAX_ADDED_THREAD_COUNT, (
        f"expected: a constant number of threads; actual (threads, descriptors, MiB): {samples}")


run_reproduction(rejoin_during_stall)
