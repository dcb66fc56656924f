# case: RBD-8 @exclusive
"""C2, C3, F4: on a full pool, the start of a new node blocks every later recovery.

The pool is filled by lowering full_ratio. Node 2, which has never run, starts, cannot register as a
writer, and is stopped. Its fence has to create an object, and so fails for as long as the pool is
full. Then node 1 is killed. Expected: node 0 gets the lock that node 1 held, and any other lock.

--control: node 2 does not start.
"""

import sys
import time

from ceph_fixture import create_rbd_cluster, fill_pool, start_ceph_cluster, write_under_lock
from harness import run_reproduction

NAME_COUNT = 20
RECOVERY_TIME_S = 20


def recover_on_full_pool():
    with start_ceph_cluster() as ceph, create_rbd_cluster(ceph, 3) as cluster:
        cluster.start_disk()
        cluster.start_node(0)
        cluster.start_node(1)
        client = cluster.connect(0)
        write_under_lock(client, 0, "sold")
        fill_pool(ceph)
        if "--control" not in sys.argv:
            cluster.spawn_node(2)
            time.sleep(3)
            cluster.stop_node(2)
        time.sleep(2)
        cluster.connect(1).acquire_lock("seat", "EX")
        cluster.kill_nodes(1)
        deadline = time.monotonic() + RECOVERY_TIME_S
        while (not isinstance(reply := client.run_command("LOCK", "seat", "EX"), int)
               and time.monotonic() < deadline):
            time.sleep(0.1)
        grant_count = sum(
            isinstance(client.run_command("LOCK", f"free/{index}", "EX", "TIMEOUT", 300), int)
            for index in range(NAME_COUNT))
        print(cluster.run_operator("status", status=None, timeout=3).stdout)
    return not isinstance(reply, int) or grant_count != NAME_COUNT, (
        f"expected: a grant within {RECOVERY_TIME_S} s, and of {NAME_COUNT} unused names; "
        f"actual: {reply}, and {grant_count}")


run_reproduction(recover_on_full_pool)
