# case: DISK-30
# case: DISK-30 --in-place
"""O23, O2, O5, O20: `restore` on a host with a staging image takes its record as the newest.

A restore drill leaves a staging image on the standby host. Production then loses the disk's host,
and follows "Recover from the loss of the disk's host" on the standby, with all nodes running.
The staging record has the higher revision, so production's fences and keep-outs are dropped.
Node 2's database process still holds EX and runs, and node 3 is kept out.
--in-place: production instead restores, in place, a backup of the stopped staging cluster.
--control: the staging image and its state file are deleted before the restore, or with --in-place,
production restores its own backup.
"""

import re
import shutil
import signal
import sys
import time

from agent_fixture import format_host_label
from harness import BINARY, find_free_ports, run_reproduction, wait_for_socket, wait_until
from operator_fixture import IS_CONTROL, FenceAgentCluster, edit_configs, exchange_line

IS_IN_PLACE = "--in-place" in sys.argv


def run_restore_drill(cluster, standby):
    """The staging cluster has the same cluster_id, and addresses and agents of its own."""
    standby.mkdir()
    for path in [cluster.directory / "cluster.key", cluster.directory / "agent",
                 *cluster.directory.glob("*.fence")]:
        shutil.copy(path, standby)
    for path in standby.glob("*.fence"):
        path.write_text(f"{path.read_text()}\n{format_host_label('127.0.0.1')}")
    ports = iter(range(12100, 12200))
    (standby / "staging.toml").write_text(re.sub(
        r"127.0.0.1:\d+", lambda _: f"127.0.0.1:{next(ports)}",
        cluster.get_config_path("disk").read_text()))

    def start_command(*arguments):
        return cluster.start_process(
            "staging", BINARY, *arguments, "--config", standby / "staging.toml")

    assert start_command("restore", "monday.img", "--highest-token", 0).wait() == 0
    disk = start_command("disk")
    for node_id in range(4):
        assert wait_until(lambda: start_command("confirm-fence", node_id).wait() == 0, 10)
    processes = [start_command("node", "--id", node_id) for node_id in range(4)] + [disk]
    assert wait_until(lambda: start_command("status").wait() == 0, 30), cluster.read_log("staging")
    for process in processes:
        if process is disk:
            assert start_command("backup", "staging.img", "--confirm-image").wait() == 0
        process.terminate()
        process.wait()


def recover_on_standby():
    with FenceAgentCluster(4) as cluster:
        directory, standby = cluster.directory, cluster.directory / "standby"
        assert cluster.run_operator_command("backup", directory / "monday.img").returncode == 0
        run_restore_drill(cluster, standby)
        assert cluster.run_operator_command("evict", 3, "--keep-out").returncode == 0
        assert wait_until(lambda: cluster.is_fenced(3), 10)
        holder = cluster.start_client(2)
        reply = exchange_line(holder, "LOCK seat EX")
        assert reply.isdigit(), reply
        cluster.disk.kill()
        cluster.disk.wait()
        if not IS_IN_PLACE:
            for name in ("disk.img", "disk.state"):
                (directory / name).unlink()
                if IS_CONTROL:
                    (standby / name).unlink()
            edit_configs(cluster, f':{cluster.disk_port}"', f':{find_free_ports(1)[0]}"\n'
                         'image_file = "standby/disk.img"\npid_file = "standby/disk.pid"')
        (directory / "agent.log").write_text("")
        backup_name = "staging.img" if IS_IN_PLACE and not IS_CONTROL else "monday.img"
        result = cluster.run_operator_command("restore", directory / backup_name)
        assert result.returncode == 0, result.stderr
        cluster.start_disk()
        for process in cluster.nodes.values():
            process.send_signal(signal.SIGTERM)
        for node_id in range(4):
            cluster.nodes[node_id].wait()
            cluster.start_node(node_id)
        assert wait_for_socket(directory / "node-0.sock", 20), cluster.read_log("node-0")
        reply = exchange_line(cluster.start_client(0), "LOCK seat EX TIMEOUT 8000")
        assert reply.isdigit(), reply
        time.sleep(2)
        has_unfenced_holder = holder.poll() is None and not cluster.is_fenced(2)
        has_joined = (directory / "node-3.sock").exists()
        print(cluster.run_operator_command("status").stdout)
        return has_unfenced_holder or has_joined, (
            f"EX was granted beside a running, unfenced holder: {has_unfenced_holder}; the "
            f"kept-out node joined: {has_joined}; agent calls: {cluster.read_log('agent')!r}")


run_reproduction(recover_on_standby)
