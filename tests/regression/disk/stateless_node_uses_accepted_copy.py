# case: DISK-8
"""B12, DISK-8: a node without a state file is the first on an accepted copy, and does not wait.

The copy is made and accepted as in "Move the disk", with all nodes stopped. Node 0 then starts on
the original, and is paused while node 1 starts on the copy from a new host. Both get EX.
--control: node 1 keeps its state file.
"""

import shutil
import signal
import sys

from harness import BINARY, Client, Cluster, find_free_ports, run_reproduction, wait_for_socket


def lock_on_both_copies():
    with Cluster(2) as cluster:
        for node_id in (0, 1):
            cluster.stop_node(node_id, signal.SIGTERM)
        cluster.disk.terminate()
        cluster.disk.wait()
        copy_directory = cluster.directory / "copy"
        copy_directory.mkdir()
        for name in ("cluster.key", "disk.img", "disk.state"):
            shutil.copy(cluster.directory / name, copy_directory)
        if "--control" in sys.argv:
            shutil.copy(cluster.directory / "node-1.state", copy_directory)
        config_file = copy_directory / "config.toml"
        config_file.write_text(cluster.get_config_path(1).read_text().replace(
            f":{cluster.disk_port}", f":{find_free_ports(1)[0]}"))

        def start_on_copy(*arguments):
            return cluster.start_process("copy", BINARY, *arguments, "--config", config_file)

        assert start_on_copy("accept-image", "--highest-token", 0).wait(30) == 0
        start_on_copy("disk")
        cluster.start_disk()
        cluster.start_node(0)
        cluster.confirm_image()
        assert wait_for_socket(cluster.directory / "node-0.sock", 10)
        cluster.pause_node(0)
        start_on_copy("node", "--id", 1)
        if not wait_for_socket(copy_directory / "node-1.sock", 6):
            return False, "node 1 waits"
        cluster.resume_node(0)
        clients = [cluster.connect(0), Client(copy_directory / "node-1.sock")]
        replies = [client.execute("LOCK", "seat", "EX", "TIMEOUT", 3000) for client in clients]
        return all(isinstance(reply, int) for reply in replies), f"replies to LOCK EX: {replies}"


run_reproduction(lock_on_both_copies)
