# case: API-21 @race
"""An acknowledged down-conversion replies OK at its timeout, and a later try-lock still conflicts.

The links of the holder's node have a round trip of 0.4 s. Control: CONVERT has no TIMEOUT. Needs
root and nft.
"""

import itertools
import os
import subprocess
import sys
import time

from harness import BINARY, Cluster, DelayProxy, run_reproduction


def enter_network_namespace():
    """Repeat this script in a new network namespace, which confines its nftables rules."""
    if "--in-namespace" not in sys.argv:
        subprocess.run(["unshare", "-n", "true"], check=True)
        os.execvp("unshare", ["unshare", "-n", sys.executable, *sys.argv, "--in-namespace"])
    sys.argv.remove("--in-namespace")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


class SlowLinkCluster(Cluster):
    """Redirects each peer connection through a DelayProxy. The group ID of a node identifies its
    connections."""

    FIRST_GROUP_ID = 60000

    def __init__(self, node_count):
        super().__init__(node_count)
        self.proxies = {}
        rules = [
            "add table ip proxy",
            "flush table ip proxy",
            "add chain ip proxy out { type nat hook output priority 0; }",
        ]
        for source_id, target_id in itertools.permutations(range(node_count), 2):
            proxy = self.proxies[source_id, target_id] = DelayProxy(self.node_ports[target_id])
            rules.append(
                f"add rule ip proxy out meta skgid {self.FIRST_GROUP_ID + source_id} "
                f"tcp dport {proxy.target_port} dnat to 127.0.0.1:{proxy.port}"
            )
        subprocess.run(["nft", "; ".join(rules)], check=True)

    def start_node(self, node_id):
        command = (BINARY, "node", "--config", self.get_config_path(node_id), "--id", node_id)
        self.nodes[node_id] = self.start_process(
            f"node-{node_id}", *command, group=self.FIRST_GROUP_ID + node_id
        )

    def delay_links(self, slow_ids, round_trip_s):
        for endpoint_ids, proxy in self.proxies.items():
            proxy.round_trip_s = round_trip_s if slow_ids & set(endpoint_ids) else 0.0


def run_case():
    enter_network_namespace()
    with SlowLinkCluster(3) as cluster:
        holder, other = cluster.connect(2), cluster.connect(0)
        lock_ids = [holder.acquire_lock(f"@0/seat/{index}", "EX") for index in range(5)]
        cluster.delay_links({2}, 0.4)
        time.sleep(3)
        options = [] if "--control" in sys.argv else ["TIMEOUT", 50]
        conflict_count = 0
        for index, lock_id in enumerate(lock_ids):
            if holder.execute("CONVERT", lock_id, "NL", *options) == "OK":
                conflict_count += str(
                    other.execute("LOCK", f"@0/seat/{index}", "EX", "NOWAIT")
                ).startswith("CONFLICT")
        return (
            conflict_count > 0,
            (
                "try-lock conflicts after CONVERT to NL replied OK: expected 0, actual"
                f" {conflict_count} of 5"
            ),
        )


run_reproduction(run_case)
