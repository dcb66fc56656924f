# case: DISK-45
"""F6, F8: node 3's host is silent and kept out. The image is renamed, and node 2 starts 0.8 s after
the service. --control: node 3's port refuses connections instead of being silent."""

import contextlib
import signal
import socket
import time

from disk_fixture import IS_CONTROL, start_disk, stop_disk
from harness import Cluster, run_reproduction, wait_until
from operator_fixture import edit_configs


def join_after_rename():
    with Cluster(4) as cluster, contextlib.ExitStack() as cleanup:
        for node_id in (3, 2):
            cluster.stop_node(node_id, signal.SIGTERM)
        assert cluster.run_operator_command("evict", 3, "--keep-out").returncode == 0
        if not IS_CONTROL:
            cleanup.enter_context(socket.create_server(("127.0.0.1", cluster.node_ports[3])))
        stop_disk(cluster)
        (cluster.directory / "disk.img").rename(cluster.directory / "renamed.img")
        edit_configs(cluster, "[disk]\n", '[disk]\nimage_file = "renamed.img"\n')
        start_disk(cluster)
        time.sleep(0.8)
        cluster.start_node(2)
        assert wait_until((cluster.directory / "node-2.sock").exists, 20)
        time.sleep(4)
        events = cluster.run_operator_command("events").stdout
        evictions = [line for line in events.splitlines() if "evicted" in line]
        return bool(evictions), f"evictions: expected none, actual {evictions}"


run_reproduction(join_after_rename)
