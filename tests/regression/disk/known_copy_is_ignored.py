# case: DISK-38 refused
# case: DISK-38 omitted
# case: DISK-41 moved
"""B12: two nodes hold EX on two copies of the image, although one side could know of the other.

refused  Node 1 is kept out of a copy. On the original it finds node 0, and fails to start. It
         starts again while it cannot reach node 0.
omitted  `accept-image --highest-token` makes a copy for node 1, whose configuration omits the
         running node 0. That of node 0 lists node 1.
moved    Node 1 runs on a copy, at an address that node 0 has only in its current file. The service
         of the original restarts.
--control: node 1 can reach node 0, lists it, and keeps its address.
"""

import shutil
import signal
import sys

from disk_fixture import IS_CONTROL, start_disk, stop_disk
from harness import BINARY, Cluster, find_free_ports, run_reproduction, wait_for_socket, wait_until


def edit_file(path, old_text, new_text):
    assert old_text in path.read_text()
    path.write_text(path.read_text().replace(old_text, new_text))


def lock_on_both_copies():
    with Cluster(2) as cluster:
        directory, (port, unused_port) = cluster.directory / "copy", find_free_ports(2)
        cluster.stop_node(1, signal.SIGTERM)
        directory.mkdir()
        for name in ("cluster.key", "disk.img", "config-disk.toml"):
            shutil.copy(cluster.directory / name, directory)
        config_path = directory / "config-disk.toml"
        edit_file(config_path, f':{cluster.disk_port}"', f':{port}"')

        def start_on_copy(*arguments):
            return cluster.start_process("copy", BINARY, *arguments, "--config", config_path)

        if sys.argv[1] == "omitted" and not IS_CONTROL:
            edit_file(config_path,
                      f'[[node]]\nid = 0\naddress = "127.0.0.1:{cluster.node_ports[0]}"\n', "")
        if start_on_copy("accept-image", "--highest-token", 0).wait() != 0:
            assert sys.argv[1] == "omitted" and "omits it" in cluster.read_log("copy")
            return False, cluster.read_log("copy").strip()
        start_on_copy("disk")
        assert wait_until((directory / "disk.pid").exists, 10), cluster.read_log("copy")
        if sys.argv[1] == "moved" and not IS_CONTROL:
            for path in (config_path, cluster.get_config_path(0)):
                edit_file(path, f':{cluster.node_ports[1]}"', f':{unused_port}"')
        if sys.argv[1] != "refused":
            shutil.copy(config_path, cluster.get_config_path(1))
        else:
            cluster.stop_node(0, signal.SIGTERM)
            assert start_on_copy("evict", 1, "--keep-out").wait() == 0
            shutil.copy(config_path, cluster.get_config_path(0))
            cluster.start_node(0)
            assert wait_for_socket(cluster.directory / "node-0.sock", 20)
            cluster.start_node(1)
            assert cluster.nodes[1].wait(20) == 1 and "another copy" in cluster.read_log("node-1")
            if not IS_CONTROL:
                edit_file(cluster.get_config_path(1), f':{cluster.node_ports[0]}"',
                          f':{unused_port}"')
        holder = cluster.connect(0)
        holder.acquire_lock("seat", "EX")
        if sys.argv[1] == "moved":
            stop_disk(cluster)
            assert start_on_copy("evict", 0, "--keep-out").wait() == 0
        cluster.start_node(1)
        if not wait_for_socket(cluster.directory / "node-1.sock", 6):
            return False, cluster.read_log("node-1").splitlines()[-1]
        reply = cluster.connect(1).execute("LOCK", "seat", "EX", "TIMEOUT", 5000)
        if sys.argv[1] == "moved":
            start_disk(cluster)
            assert wait_until(lambda: holder.execute("LEASE") > 0
                              or "uses another copy" in cluster.read_log("node-0"), 20)
        lease_ms = holder.execute("LEASE")
        return isinstance(reply, int) and lease_ms > 0, (
            f"expected: no second grant; actual: {reply}, beside a holder with {lease_ms=}")


run_reproduction(lock_on_both_copies)
