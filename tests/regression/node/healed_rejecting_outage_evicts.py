# case: NODE-101 @race
# case: NODE-101 --staggered @race
"""After a firewall has rejected all connections, the healing of that outage evicts running nodes.

Five nodes hold one lock each. For 1 s every link among the nodes and to the disk is rejected with
TCP resets, and then all links heal in one step. suspicion_timeout_ms is 10,000, or the default with
--default-timing. Expected: nobody is evicted, since the disk was down for all, and no link is
broken once it is back. With --keep-disk, the links to the disk stay up, and the outage is far below
the timeout. With --staggered, node 4 regains the disk 1 s before the other links heal, which is
within the 7 s that a shared outage gets. With --voters, voters replace the disk service. With
--control, the firewall drops the packets instead. Needs root, `unshare`, `ip` and `nft`.
"""

import itertools
import sys
import time

from harness import run_reproduction, wait_until
from membership_fixture import (DROP, REJECT, FilteredCluster, enter_private_namespace,
                                list_two_way_links)

NODE_COUNT = 5
TRIAL_COUNT = 8
VERDICT = DROP if "--control" in sys.argv else REJECT
TIMING = "" if "--default-timing" in sys.argv else "[timing]\nsuspicion_timeout_ms = 10000\n"


def list_evictions(cluster):
    events = cluster.run_operator_command("events").stdout.splitlines()
    return [event for event in events if " evicted by " in event]


def run_case():
    with FilteredCluster(NODE_COUNT, "--voters" in sys.argv, extra_config=TIMING) as cluster:
        assert wait_until(cluster.is_healthy, 30), cluster.get_status()
        clients = [cluster.connect(node_id) for node_id in range(NODE_COUNT)]
        lock_ids = [client.acquire_lock(f"seat/{index}", "EX")
                    for index, client in enumerate(clients)]
        hosts = range(NODE_COUNT) if "--keep-disk" in sys.argv else cluster.hosts
        links = set(itertools.permutations(hosts, 2))
        time.sleep(1)
        for trial_count in range(1, TRIAL_COUNT + 1):
            cluster.set_blocked_links(links, VERDICT)
            time.sleep(1)
            if "--staggered" in sys.argv:
                disk_links = list_two_way_links([NODE_COUNT - 1], cluster.storage_hosts)
                cluster.set_blocked_links(links - set(disk_links), VERDICT)
                time.sleep(1)
            cluster.set_blocked_links([])
            time.sleep(3)
            if list_evictions(cluster):
                break
        print(*list_evictions(cluster), sep="\n")
        fenced_ids = [node_id for node_id, client in enumerate(clients)
                      if not isinstance(client.execute("LOCK.TOKEN", lock_ids[node_id]), int)]
        return bool(fenced_ids), (f"expected no eviction; actual: the nodes {fenced_ids} lost "
                                  f"their locks in {trial_count} outages")


enter_private_namespace()
run_reproduction(run_case)
