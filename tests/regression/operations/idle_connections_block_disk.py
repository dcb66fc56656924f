# case: OPS-2 @race
"""Idle TCP connections without a key make the disk service unusable for new connections.

The service has a limit of 1,024 open files here, to keep the run small. It uses three per
connection, and never closes one that has not authenticated. A node is then restarted.
--control opens no idle connection.
"""

import contextlib
import resource
import signal
import socket
import sys

from harness import Cluster, run_reproduction, wait_until

DESCRIPTOR_LIMIT = 1024
CONNECTION_COUNT = 0 if "--control" in sys.argv else 400
JOIN_TIMEOUT_S = 25


def has_joined(cluster):
    with contextlib.suppress(OSError), contextlib.closing(cluster.connect(1)) as client:
        return isinstance(client.execute("LOCK", "seat", "EX", "TIMEOUT", 300), int)
    return False


def reproduce_fault():
    resource.setrlimit(resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT))
    with Cluster(2) as cluster, contextlib.ExitStack() as sockets:
        cluster.stop_node(1, signal.SIGTERM)
        for _ in range(CONNECTION_COUNT):
            sockets.enter_context(
                socket.create_connection(("127.0.0.1", cluster.disk_port), timeout=5)
            )
        cluster.start_node(1)
        is_member = wait_until(lambda: has_joined(cluster), JOIN_TIMEOUT_S)
        events_status = cluster.run_operator_command("events").returncode
        log_size_mib = (cluster.directory / "disk.log").stat().st_size >> 20
        return (
            not is_member or events_status != 0 or log_size_mib > 0,
            (
                f"{CONNECTION_COUNT} idle connections: expected node_joins=True"
                " events_exit_status=0 disk_log_mib=0; "
                "actual"
                f" node_joins={is_member} events_exit_status={events_status}"
                f" disk_log_mib={log_size_mib}"
            ),
        )


run_reproduction(reproduce_fault)
