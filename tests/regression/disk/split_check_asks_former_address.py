# case: DISK-41
# case: DISK-41 --silent
"""O20, K10: after node 2 has moved to another address, a rename of the image evicts the others.

--silent: the former address does not answer, and node 2 restarts 0.8 s after the service.
--control: node 2 restarts at its address.
"""

import contextlib
import signal
import socket
import sys
import time

from disk_fixture import IS_CONTROL, start_disk, stop_disk
from harness import Cluster, find_free_ports, run_reproduction, wait_until
from operator_fixture import edit_configs, is_healthy


def rename_after_address_change():
    with Cluster(3) as cluster, contextlib.ExitStack() as cleanup:
        port = cluster.node_ports[2] if IS_CONTROL else find_free_ports(1)[0]
        cluster.stop_node(2)
        edit_configs(cluster, f':{cluster.node_ports[2]}"', f':{port}"')
        cluster.start_node(2)
        cluster.wait_until_healthy()
        expected_count = cluster.run_operator_command("events").stdout.count("evicted")
        if "--silent" in sys.argv:
            cluster.stop_node(2, signal.SIGTERM)
            if not IS_CONTROL:
                cleanup.enter_context(socket.create_server(("127.0.0.1", cluster.node_ports[2])))
        stop_disk(cluster)
        (cluster.directory / "disk.img").rename(cluster.directory / "renamed.img")
        edit_configs(cluster, "[disk]\n", '[disk]\nimage_file = "renamed.img"\n')
        start_disk(cluster)
        time.sleep(0.8)
        if "--silent" in sys.argv:
            cluster.start_node(2)
        time.sleep(0.2)
        has_recovered = wait_until(lambda: is_healthy(cluster), 20)
        count = cluster.run_operator_command("events").stdout.count("evicted")
        return not has_recovered or count != expected_count, (
            f"{has_recovered=}; evictions: expected {expected_count}, actual {count}")


run_reproduction(rename_after_address_change)
