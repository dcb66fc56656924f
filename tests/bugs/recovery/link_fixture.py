"""A cluster whose peer links pass through delay proxies. Needs a private network namespace."""

import itertools
import subprocess

from harness import BINARY, Cluster, DelayProxy


class SlowLinkCluster(Cluster):
    """Redirects each peer connection through a DelayProxy. The group ID of a node identifies its
    connections."""

    FIRST_GROUP_ID = 60000

    def __init__(self, node_count, proxy_type=DelayProxy):
        super().__init__(node_count)
        self.proxies = {}
        rules = [
            "add table ip proxy",
            "flush table ip proxy",
            "add chain ip proxy out { type nat hook output priority 0; }",
        ]
        for source_id, target_id in itertools.permutations(range(node_count), 2):
            proxy = self.proxies[source_id, target_id] = proxy_type(self.node_ports[target_id])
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


def acquire_persistent_locks(client, prefix, lock_count, mode=b"EX", batch_size=2000):
    """Pipelines ASYNC requests, and counts the pushes without parsing them."""
    for first_index in range(0, lock_count, batch_size):
        indexes = range(first_index, min(lock_count, first_index + batch_size))
        client.socket.sendall(b"".join(b"LOCK %s%d %s PERSISTENT ASYNC\r\n" % (prefix, index, mode)
                                       for index in indexes))
        output = b""
        while output.count(b"\r\n%s\r\n" % mode) < len(indexes):
            data = client.socket.recv(1 << 20)
            output += data
            assert data and b"-" not in data and b"failed" not in output, data[:200]
