# case: NODE-102
"""An evicted node that cannot rejoin within 30 s then waits for every configured node, so it never
resumes the cluster after the last member has crashed.

A partition evicts node 1. It then loses the disk too, for 36 s, and node 0 crashes. The disk
service and the process of node 1 keep running. Expected: node 1 rejoins once it reaches the disk,
since a rejoin in the same process and the same run awaits nobody. With --keep-out there is no
network fault: node 0 crashes, and an operator keeps node 1 out for 36 s. With --control, the wait
lasts 10 s. Needs root, `unshare`, `ip` and `nft`.
"""

import sys
import time

from harness import run_reproduction, wait_until
from membership_fixture import FilteredCluster, enter_private_namespace, list_two_way_links

WAIT_S = 10 if "--control" in sys.argv else 36


def run_case():
    with FilteredCluster(2) as cluster:
        assert wait_until(cluster.is_healthy, 30), cluster.get_status()
        client = cluster.connect(1)
        time.sleep(1)
        if "--keep-out" in sys.argv:
            cluster.stop_node(0)
            assert wait_until(lambda: client.get_info()["member_ids"] == "1", 20)
            assert cluster.run_operator_command("evict", 1, "--keep-out").returncode == 0
            time.sleep(WAIT_S)
            assert cluster.run_operator_command("admit", 1).returncode == 0
        else:
            cluster.set_blocked_links(list_two_way_links([1], [0]))
            assert wait_until(lambda: "no longer a member" in cluster.read_log("node-1"), 20)
            time.sleep(1)
            cluster.set_blocked_links(list_two_way_links([1], [0, "disk"]))
            cluster.stop_node(0)
            time.sleep(WAIT_S)
            cluster.set_blocked_links([])
        is_granted = wait_until(lambda: isinstance(client.execute("LOCK", "seat", "EX"), int), 15)
        print(cluster.read_log("node-1")[-1000:])
        return not is_granted, f"expected a grant within 15 s of the wait's end: {is_granted=}"


enter_private_namespace()
run_reproduction(run_case)
