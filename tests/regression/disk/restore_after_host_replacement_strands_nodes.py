# case: DISK-8
"""O2, O20: after "Replace a node's host", running nodes never rejoin a restored image.

Node 2's host dies (SIGSTOP), and node 2 starts at a new address. As the runbook says, no other node
restarts. Later the image is lost and restored. Node 2 serves on it, but nodes 0 and 1 wait for an
answer from node 2's former address.
--control: the former address refuses connections.
"""

import contextlib
import shutil
import sys

from harness import BINARY, Cluster, find_free_ports, run_reproduction, wait_until, Client


def has_lease(directory, node_id):
    with contextlib.suppress(OSError, EOFError):
        with contextlib.closing(Client(directory / f"node-{node_id}.sock")) as client:
            return client.get_info().get("lease_valid") == "1"
    return False


def restore_after_replacement():
    with Cluster(3) as cluster:
        if "--control" in sys.argv:
            cluster.stop_node(2)
        else:
            cluster.pause_node(2)
        new_port, = find_free_ports(1)
        for config_file in cluster.directory.glob("config-*.toml"):
            config_file.write_text(
                config_file.read_text().replace(f":{cluster.node_ports[2]}", f":{new_port}"))
        new_directory = cluster.directory / "new-host"
        new_directory.mkdir()
        for name in ("cluster.key", "config-2.toml"):
            shutil.copy(cluster.directory / name, new_directory)
        cluster.start_process(
            "new-node-2", BINARY, "node", "--id", 2, "--config", new_directory / "config-2.toml")
        directories = [cluster.directory, cluster.directory, new_directory]

        def get_leases():
            return [has_lease(path, node_id) for node_id, path in enumerate(directories)]

        assert wait_until(lambda: all(get_leases()), 20), cluster.read_log("new-node-2")
        backup_file = cluster.directory / "backup"
        assert cluster.run_operator_command("backup", backup_file).returncode == 0
        cluster.disk.terminate()
        cluster.disk.wait()
        assert wait_until(lambda: not any(get_leases()), 5)
        (cluster.directory / "disk.img").unlink()
        result = cluster.run_operator_command("restore", backup_file)
        assert result.returncode == 0, result.stderr
        cluster.start_disk()
        has_recovered = wait_until(lambda: all(get_leases()), 20)
        print(cluster.read_log("node-0")[-700:])
        return not has_recovered, f"valid leases of nodes 0 to 2: {get_leases()}"


run_reproduction(restore_after_replacement)
