# case: NODE-6 @race
"""If firewalls reject connections, a four-way partition evicts the largest connected group.

Eight nodes split into {0, 1}, {2, 3}, {4} and {5, 6, 7}. All keep the disk. Expected: 5, 6 and 7
keep their locks. With --control the firewall drops the packets instead of rejecting them. Needs
root, `unshare`, `ip` and `nft`. It runs in a network namespace of its own.
"""

import itertools
import os
import subprocess
import sys
import time

from harness import BINARY, Cluster, run_reproduction

GROUPS = ([0, 1], [2, 3], [4], [5, 6, 7])
NODE_COUNT = 8
TRIAL_COUNT = 12
FIRST_GROUP_ID = 1000  # Each node runs with a group ID of its own, which identifies its sockets.


def apply_rules(rules):
    subprocess.run(["nft", "-f", "-"], input="\n".join(rules) + "\n", text=True, check=True)


def get_mark(source_id, destination_id):
    return 1 + source_id * NODE_COUNT + destination_id


class FilteredCluster(Cluster):
    def start_node(self, node_id):
        apply_rules(
            f"add rule inet faults marks ct state new meta skgid {FIRST_GROUP_ID + node_id} "
            f"tcp dport {port} ct mark set {get_mark(node_id, peer_id)}"
            for peer_id, port in enumerate(self.node_ports)
        )
        command = (BINARY, "node", "--config", self.get_config_path(node_id), "--id", node_id)
        self.nodes[node_id] = self.start_process(
            f"node-{node_id}", *command, group=FIRST_GROUP_ID + node_id
        )


def find_survivors():
    apply_rules(
        [
            "add table inet faults",
            "flush table inet faults",
            "add chain inet faults marks { type filter hook output priority 0; }",
            "add chain inet faults links { type filter hook input priority 0; }",
        ]
    )
    with FilteredCluster(NODE_COUNT) as cluster:
        clients = [cluster.connect(node_id) for node_id in range(NODE_COUNT)]
        lock_ids = [
            client.acquire_lock(f"seat/{node_id}", "EX") for node_id, client in enumerate(clients)
        ]
        time.sleep(1)
        verdict = (
            "drop" if "--control" in sys.argv else "tcp flags & rst == 0 reject with tcp reset"
        )
        apply_rules(
            f"add rule inet faults links ct mark {get_mark(*link)} {verdict}"
            for groups in itertools.permutations(GROUPS, 2)
            for link in itertools.product(*groups)
        )
        time.sleep(2.5)
        return [
            node_id
            for node_id, client in enumerate(clients)
            if isinstance(client.execute("LOCK.TOKEN", lock_ids[node_id]), int)
        ]


def reproduce_eviction():
    if "--in-namespace" not in sys.argv:
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--in-namespace"])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    survivors = [find_survivors() for _ in range(TRIAL_COUNT)]
    return (
        any(node_ids != GROUPS[-1] for node_ids in survivors),
        f"expected survivors: {GROUPS[-1]} in each trial; actual: {survivors}",
    )


run_reproduction(reproduce_eviction)
