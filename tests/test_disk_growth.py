"""Running nodes use a disk that has grown."""

import re

from support.cluster import TOLERANT_TIMING, run_interlock
from support.waiting import wait_until


def grow_disk(cluster, size):
    cluster.config_file.write_text(
        re.sub(r"(?m)^size = .*$", f"size = {size}", cluster.config_file.read_text()))
    cluster.disk.terminate()
    cluster.disk.wait()
    cluster.start_disk()


def test_every_node_has_the_new_size_once_status_is_healthy(create_cluster):
    cluster = create_cluster(3)
    cluster.write_settings(f'[disk]\naddress = "{cluster.addresses[0]}"\nsize = {1 << 20}\n'
                           f"{TOLERANT_TIMING}renewal_interval_ms = 500\n")
    cluster.start()
    clients = [cluster.connect(node_id).allow_unguarded_writes() for node_id in cluster.nodes]
    for size in range(2 << 20, 8 << 20, 1 << 20):
        grow_disk(cluster, size)
        wait_until(lambda: run_interlock("status", "--config", cluster.config_file).returncode == 0,
                   "the cluster is healthy")
        assert [client.run_command("DISK.SIZE") for client in clients] == [size] * 3
        for client in clients:
            assert client.run_command("DISK.WRITE", size - 4, "sold") == "OK"
