# case: ORDER-1 @race
"""A request without a `queued` event is overtaken by a later conflicting one. Needs root and nft.

Node 0 masters every name. Node 3 makes the earlier requests, and its links have a round trip of 0.6
s.
--case same-node    The delay gets node 3 demoted. It makes the later request too, 0.3 s afterwards.
--case other-node   Node 1 makes the later request 0.7 s afterwards, 0.4 s after the earlier one
reached the master.
                    Control of both: the requests start after the demotion, so none crosses a change
                    of epoch.
--case backlog      After the demotion, 4,200 requests fill request_window. A running transaction
makes the later
                    request 0.15 s afterwards. Control: without the 4,200 requests.
"""

import argparse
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


def collect_granted_ids(client):
    granted_ids = set()
    while isinstance(push := client.read_push(0.1), list):
        granted_ids |= {push[1]} if push[0] == "granted" else set()
    return granted_ids


def count_overtaken_requests(case, is_control):
    with SlowLinkCluster(4) as cluster:
        earlier, later = cluster.connect(3), cluster.connect(1 if case == "other-node" else 3)
        later.acquire_lock("@0/first", "EX")
        time.sleep(1)
        cluster.delay_links({3}, 0.6)
        time.sleep(4 if is_control or case == "backlog" else 0)
        if case == "backlog" and not is_control:
            burst_client = cluster.connect(3)
            for index in range(4200):
                burst_client.send("LOCK", f"@0/burst/{index}", "EX", "ASYNC", "NOTXN")
            for _ in range(4200):
                burst_client.read_reply()
        lead_s = {"same-node": 0.3, "other-node": 0.7, "backlog": 0.15}[case]
        schedule = sorted(
            (index * 0.02 + is_later * lead_s, is_later, index)
            for index in range(1 if case == "backlog" else 40)
            for is_later in (False, True)
        )
        start_time = time.monotonic()
        for offset_s, is_later, index in schedule:
            time.sleep(max(0, start_time + offset_s - time.monotonic()))
            options = [] if case == "backlog" else ["NOTXN"]
            (later if is_later else earlier).acquire_lock(
                f"@0/seat/{index}", "EX", "ASYNC", *options
            )
        time.sleep(3)
        earlier_count, later_count = (
            len(collect_granted_ids(client)) for client in (earlier, later)
        )
        assert earlier_count + later_count == len(schedule) // 2, (earlier_count, later_count)
        print(
            f"{case}: the later request was granted first in {later_count} of"
            f" {len(schedule) // 2} pairs"
        )
        return later_count


def run_cases():
    enter_network_namespace()
    cases = ["same-node", "other-node", "backlog"]
    parser = argparse.ArgumentParser()
    parser.add_argument("--control", action="store_true")
    parser.add_argument("--case", choices=cases, action="append")
    arguments = parser.parse_args()
    counts = {
        case: count_overtaken_requests(case, arguments.control) for case in arguments.case or cases
    }
    return any(counts.values()), f"overtaken requests: expected 0, actual {counts}"


run_reproduction(run_cases)
