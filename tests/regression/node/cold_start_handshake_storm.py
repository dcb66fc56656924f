# case: NODE-100 @race @manual
# case: NODE-100 --disk-service @race @manual
"""V10, P2: after a crash of every node, a cluster of 24 nodes on 4 CPUs does not start again.

All processes are killed, as in a power cut, and started together. The record still lists the dead
incarnations. Each node that has joined repeats a TLS handshake with each of them every 40 ms, since
a process that has not joined listens at that address. That load keeps the others from joining.

Expected: every node joins within its join_timeout of 30 s, as at the first start.

--disk-service: 32 nodes with the disk service instead of voters.
--control: the nodes are stopped with SIGTERM, so the record has no members.
"""

import pathlib
import signal
import sys
import time

from harness import run_reproduction
from voters_fixture import IS_CONTROL, Deployment

HAS_VOTERS = "--disk-service" not in sys.argv
NODE_COUNT = 24 if HAS_VOTERS else 32
TIMEOUT_S = 40


def count_connections():
    names, values = (line.split() for line in pathlib.Path("/proc/net/snmp").read_text()
                     .splitlines() if line.startswith("Tcp:"))
    return int(values[names.index("PassiveOpens")])


def start_nodes(cluster):
    """Returns the number of nodes that serve, once each one serves or has exited."""
    paths = [cluster.get_socket_path(node_id) for node_id in range(NODE_COUNT)]
    for path in paths:
        path.unlink(missing_ok=True)
    processes = [cluster.start_process(name) for name in cluster.node_names]
    deadline = time.monotonic() + TIMEOUT_S
    while time.monotonic() < deadline and not all(
            path.exists() or process.poll() is not None for path, process in zip(paths, processes)):
        time.sleep(0.3)
    return sum(path.exists() for path in paths)


def stop_processes(cluster, names, signal_number):
    for name in names:
        cluster.processes[name].send_signal(signal_number)
    for name in names:
        cluster.processes[name].wait()


def restart_cluster():
    with Deployment(NODE_COUNT, HAS_VOTERS, disk_settings='size = "1MiB"\n') as cluster:
        cluster.start_services()
        assert start_nodes(cluster) == NODE_COUNT, "the first start has failed"
        time.sleep(1)
        if IS_CONTROL:
            for name in cluster.node_names:
                cluster.stop_process(name)
        stop_processes(cluster, list(cluster.processes), signal.SIGKILL)
        start_time, old_connection_count = time.monotonic(), count_connections()
        for name in cluster.service_names:
            cluster.start_process(name)
        serving_count = start_nodes(cluster)
        return serving_count < NODE_COUNT, (
            f"expected: {NODE_COUNT} nodes serve; actual: {serving_count} after "
            f"{time.monotonic() - start_time:.1f} s and "
            f"{count_connections() - old_connection_count} accepted connections")


run_reproduction(restart_cluster)
