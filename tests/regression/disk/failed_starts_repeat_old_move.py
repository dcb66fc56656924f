# case: DISK-29
"""F6, F8: after 70 failed starts of the service, members treat a completed move as a new one.

The image is renamed once, and all nodes use it. Node 2 crashes and is evicted. The service then
fails to start 70 times, since its port is in use. Nodes 0 and 1 never regain their leases.
--control: the image is never renamed.
"""
import socket

from disk_fixture import IS_CONTROL, access_seat, start_disk, stop_disk
from harness import Cluster, run_reproduction
from operator_fixture import edit_configs
from recovery_fixture import wait_for_eviction


def restart_after_failed_starts():
    with Cluster(3) as cluster:
        stop_disk(cluster)
        if not IS_CONTROL:
            (cluster.directory / "disk.img").rename(cluster.directory / "renamed.img")
            edit_configs(cluster, "[disk]\n", '[disk]\nimage_file = "renamed.img"\n')
        start_disk(cluster)
        for node_id in range(3):
            assert access_seat(cluster, node_id, "sold") == "sold"
        cluster.stop_node(2)
        wait_for_eviction(cluster, 2)
        assert access_seat(cluster, 0, "sold") == "sold"
        stop_disk(cluster)
        # It refuses connections. After a silent one, the members must await node 2 in any case.
        with socket.socket() as port_holder:
            port_holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            port_holder.bind(("127.0.0.1", cluster.disk_port))
            port_holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 0)
            for _ in range(70):
                cluster.start_disk()
                assert cluster.disk.wait(20) != 0
        start_disk(cluster)
        value = access_seat(cluster, 0, timeout_s=20)
        print(cluster.read_log("node-0")[-600:])
        return value is None, f"read under EX within 20 s: expected 'sold', actual {value!r}"


run_reproduction(restart_after_failed_starts)
