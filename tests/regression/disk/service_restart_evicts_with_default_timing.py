# case: DISK-8
"""K3, F6: with default timing, a restart of the disk service evicts a healthy node.

Node 2 runs, but has lost its path to the disk. Node 0's configuration lists it, and node 1's does
not, as after "Add a node" and a later restart of node 0. At a restart of the service, node 0 alone
waits 1 s for node 2, unless it happens to see node 1 on the new run in its first query.
--control: node 2 is killed.
"""

import signal
import sys
import time

from harness import Cluster, run_reproduction, wait_for_socket


def restart_service():
    with Cluster(3, proxied_ids=[2]) as cluster:
        node_table = f'[[node]]\nid = 2\naddress = "127.0.0.1:{cluster.node_ports[2]}"\n'
        config_file = cluster.get_config_path(1)
        config_file.write_text(config_file.read_text().replace(node_table, ""))
        cluster.stop_node(1, signal.SIGTERM)
        cluster.start_node(1)
        assert wait_for_socket(cluster.directory / "node-1.sock", 10)
        if "--control" in sys.argv:
            cluster.stop_node(2)
        cluster.disk_proxy.round_trip_s = 1000
        time.sleep(4)
        holder = cluster.connect(0)
        holder.acquire_lock("seat", "EX")
        for restart_count in range(1, 9):
            cluster.disk.terminate()
            cluster.disk.wait()
            cluster.start_disk()
            time.sleep(4)
            reply = cluster.connect(1).execute("LOCK", "seat", "EX", "TIMEOUT", 200)
            if isinstance(reply, int):
                print(cluster.run_operator_command("events").stdout)
                return True, f"node 0 lost its lock at restart {restart_count}"
        return False, "node 0 kept its lock"


run_reproduction(restart_service)
