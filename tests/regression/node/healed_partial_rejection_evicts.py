# case: NODE-120
# case: NODE-120 --staggered
"""The end of a rejecting firewall's outage evicts running nodes if some peer links stayed up.

Five nodes hold one lock each. For 1 s a firewall rejects every link to the disk, and every peer
link except those among nodes 2 to 4. All links then heal in one step. With --staggered, only the
link between nodes 3 and 4 stays up, and these two regain the disk 0.5 s before the other links.
Expected: nobody is evicted, since the disk was down for all, and suspicion_timeout_ms is 10,000.
With --control, the firewall drops the packets instead. Needs root, `unshare`, `ip` and `nft`.
"""

import itertools
import sys
import time

from harness import run_reproduction, wait_until
from membership_fixture import (DROP, REJECT, FilteredCluster, enter_private_namespace,
                                list_two_way_links)

NODE_COUNT = 5
TRIAL_COUNT = 6
IS_STAGGERED = "--staggered" in sys.argv
CONNECTED_IDS = [3, 4] if IS_STAGGERED else [2, 3, 4]
VERDICT = DROP if "--control" in sys.argv else REJECT
TIMING = "[timing]\nsuspicion_timeout_ms = 10000\n"


def list_evictions(cluster):
    events = cluster.run_operator_command("events").stdout.splitlines()
    return [event for event in events if " evicted by " in event]


def run_case():
    with FilteredCluster(NODE_COUNT, extra_config=TIMING) as cluster:
        assert wait_until(cluster.is_healthy, 30), cluster.get_status()
        clients = [cluster.connect(node_id) for node_id in range(NODE_COUNT)]
        lock_ids = [client.acquire_lock(f"seat/{index}", "EX")
                    for index, client in enumerate(clients)]
        links = (set(itertools.permutations(cluster.hosts, 2))
                 - set(itertools.permutations(CONNECTED_IDS, 2)))
        time.sleep(1)
        for trial_count in range(1, TRIAL_COUNT + 1):
            cluster.set_blocked_links(links, VERDICT)
            time.sleep(1)
            if IS_STAGGERED:
                disk_links = list_two_way_links(CONNECTED_IDS, cluster.storage_hosts)
                cluster.set_blocked_links(links - set(disk_links), VERDICT)
                time.sleep(0.5)
            cluster.set_blocked_links([])
            time.sleep(2.5)
            if list_evictions(cluster):
                break
        print(*list_evictions(cluster), sep="\n")
        fenced_ids = [node_id for node_id, client in enumerate(clients)
                      if not isinstance(client.execute("LOCK.TOKEN", lock_ids[node_id]), int)]
        return bool(fenced_ids), (f"expected no eviction; actual: the nodes {fenced_ids} lost "
                                  f"their locks in {trial_count} outages")


enter_private_namespace()
run_reproduction(run_case)
