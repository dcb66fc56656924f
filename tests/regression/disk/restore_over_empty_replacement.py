# case: DISK-30
"""O23: `restore` takes an empty replacement as proof that no node has joined since the backup.

Node 2 is down during the backup, and joins later. The disk's storage is lost, the service formats
an empty image, and the nodes refuse it and stop. After `restore --highest-token 0`, node 2's agent
does not run, although its database process still runs with EX.
--control: the service does not start before the restore.
"""

import signal
import time

from harness import run_reproduction, wait_for_socket, wait_until
from operator_fixture import IS_CONTROL, FenceAgentCluster, exchange_line


def restore_after_empty_start():
    with FenceAgentCluster(3) as cluster:
        directory = cluster.directory
        cluster.stop_node(2, signal.SIGTERM)
        assert cluster.run_operator_command("backup", directory / "monday.img").returncode == 0
        cluster.start_node(2)
        cluster.wait_until_healthy()
        holder = cluster.start_client(2)
        assert exchange_line(holder, "LOCK seat EX").isdigit()
        cluster.disk.kill()
        cluster.disk.wait()
        for name in ("disk.img", "disk.state"):
            (directory / name).unlink()
        if not IS_CONTROL:
            cluster.start_disk()
            assert wait_until(lambda: all("empty replacement" in cluster.read_log(f"node-{node_id}")
                                          for node_id in range(3)), 15)
            cluster.disk.terminate()
            cluster.disk.wait()
        for node_id in range(3):
            cluster.stop_node(node_id)
            (directory / f"node-{node_id}.sock").unlink(missing_ok=True)
        # The nodes' state files are on other hosts.
        config_file = cluster.get_config_path("disk")
        config_file.write_text(config_file.read_text().replace("\nid = ", "\n#\nid = "))
        for node_id in range(3):
            config_file.write_text(config_file.read_text().replace(
                f"\nid = {node_id}\n", f'\nid = {node_id}\npid_file = "absent-{node_id}.pid"\n'))
        result = cluster.run_operator_command(
            "restore", directory / "monday.img", "--highest-token", 0)
        assert result.returncode == 0, result.stderr
        cluster.start_disk()
        for node_id in range(3):
            cluster.start_node(node_id)
        assert wait_for_socket(directory / "node-0.sock", 20), cluster.read_log("node-0")
        reply = exchange_line(cluster.start_client(0), "LOCK seat EX TIMEOUT 8000")
        assert reply.isdigit(), reply
        time.sleep(2)
        is_fenced = cluster.is_fenced(2)
        return not is_fenced, f"EX was granted; the running holder's node is fenced: {is_fenced}"


run_reproduction(restore_after_empty_start)
