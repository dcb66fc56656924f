"""A cluster for the fault tests, optionally with each process on a host of its own."""

import contextlib
import signal

from support.cluster import Cluster
from support.namespaces import NODE_PORT, Network
from support.waiting import TIMEOUT, wait_until

# Seconds: the promised bounds.
DEADLOCK_BOUND = 2.0
REBUILD_BOUND = 10.0

# Twice the default periods, so that a busy machine does not look like a failed node. A test whose
# claim depends on the defaults passes DEFAULT_TIMING.
LEASE_PERIOD = 0.6
SUSPICION_TIMEOUT = 2.0
FAULT_TIMING = f"""[timing]
lease_period_ms = {LEASE_PERIOD * 1000:.0f}
renewal_interval_ms = 100
suspicion_timeout_ms = {SUSPICION_TIMEOUT * 1000:.0f}
"""
DEFAULT_TIMING = ""

DISK = "disk"  # The disk's host name. A node's host name is its ID.


class FaultCluster(Cluster):
    """With `network`, each process runs in the namespace of its host."""

    def __init__(self, node_count, settings, network, **options):
        if network:
            options["addresses"] = [f"{network.get_ip_address(host)}:{NODE_PORT}"
                                    for host in network.hosts]
        super().__init__(node_count, settings, **options)
        self.network = network
        self.node_ids = range(node_count)

    def start_disk(self, prefix=()):
        return super().start_disk(self._get_host_prefix(DISK) + prefix)

    def spawn_node(self, node_id, prefix=()):
        return super().spawn_node(node_id, self._get_host_prefix(node_id) + prefix)

    def get_operator_prefix(self):
        return self._get_host_prefix(DISK)

    def write_node_config(self, node_id, text):
        """Gives a node a configuration file of its own, from its next start."""
        config_file = self.directory / f"node-{node_id}.toml"
        config_file.write_text(text)
        self.config_files[f"node-{node_id}"] = config_file

    def kill_nodes(self, *node_ids):
        for node_id in node_ids:
            self.nodes[node_id].send_signal(signal.SIGKILL)
        for node_id in node_ids:
            self.nodes[node_id].wait(TIMEOUT)

    def kill_disk(self):
        self.disk.kill()
        self.disk.wait(TIMEOUT)

    def list_other_nodes(self, node_ids):
        return [node_id for node_id in self.node_ids if node_id not in node_ids]

    def get_incarnations(self, node_ids):
        return {node_id: self.get_info(node_id).get("incarnation") for node_id in node_ids}

    def list_nodes_by_age(self):
        """The first one, the oldest member, completes rebuilds and resolves deadlocks."""
        return sorted(self.node_ids, key=self.get_incarnations(self.node_ids).get)

    def get_member_ids(self, node_id):
        """Returns the members in the view of `node_id`."""
        text = str(self.get_info(node_id)["member_ids"])
        return {int(member_id) for member_id in text.split(",") if member_id}

    def wait_for_departure(self, node_id, observer_id):
        wait_until(lambda: node_id not in self.get_member_ids(observer_id),
                   f"node {observer_id} sees that node {node_id} has departed")

    def _get_host_prefix(self, host_name):
        return self.network.hosts[host_name].prefix if self.network else ()


@contextlib.contextmanager
def create_fault_cluster(node_count, settings=FAULT_TIMING, has_network=False, **options):
    """Yields a FaultCluster that has not started."""
    with contextlib.ExitStack() as stack:
        network = Network(stack, [DISK, *range(node_count)]) if has_network else None
        yield stack.enter_context(
            contextlib.closing(FaultCluster(node_count, settings, network, **options)))


@contextlib.contextmanager
def start_fault_cluster(*arguments, **options):
    with create_fault_cluster(*arguments, **options) as cluster:
        yield cluster.start()
