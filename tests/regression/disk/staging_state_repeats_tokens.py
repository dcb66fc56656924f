# case: DISK-36
# case: DISK-36 --remote
# case: DISK-36 --service-file
# case: DISK-36 --format
# case: DISK-48 --started
# case: DISK-48 --started --format
"""O3: a staging cluster's state files let `restore` skip --highest-token, and tokens then fall.

Production is stopped and its files are lost. The standby host has the files of an earlier drill.
--remote: production's nodes have the addresses of other hosts, and the backup is the drill's own.
--service-file: only the drill's disk.state is left, and the nodes run without state files.
--started: production's node is started on the drill's state file.
--format: `accept-image --format` replaces the restore.
--control: the drill's files are deleted.
"""

import contextlib
import signal
import sys

from disk_fixture import IS_CONTROL, run_checked_command, start_disk, stop_disk
from harness import Cluster, run_reproduction, wait_until
from operator_fixture import edit_configs


def stop_cluster(cluster):
    cluster.stop_node(0, signal.SIGTERM)
    stop_disk(cluster)


def delete_state(cluster, names=("disk.img", "disk.state", "node-0.state")):
    for name in names:
        (cluster.directory / name).unlink(missing_ok=True)


def get_first_token(cluster):
    start_disk(cluster)
    if cluster.nodes[0].poll() is not None:
        cluster.start_node(0)
    cluster.wait_until_healthy()
    with contextlib.closing(cluster.connect(0)) as client:
        return client.execute("LOCK.TOKEN", client.acquire_lock("seat", "EX"))


def restore_on_standby():
    with Cluster(1) as production, Cluster(1) as standby:
        backup_file = production.directory / "backup"
        run_checked_command(production, "backup", backup_file)
        stop_cluster(standby)
        delete_state(standby)
        run_checked_command(standby, "restore", backup_file, "--highest-token", 0)
        get_first_token(standby)
        run_checked_command(standby, "backup", standby.directory / "backup")
        stop_cluster(standby)
        stop_disk(production)
        run_checked_command(production, "restore", backup_file, "--highest-token", 2**57)
        issued_token = get_first_token(production)
        stop_cluster(production)
        local_address = address = f"127.0.0.1:{standby.node_ports[0]}"
        if IS_CONTROL:
            delete_state(standby)
        if "--remote" in sys.argv:  # The script's network namespace has no route to that address.
            backup_file, address = standby.directory / "backup", "192.0.2.1:7000"
        if "--service-file" in sys.argv:
            delete_state(standby, ["node-0.state"])
        if "--service-file" in sys.argv or "--started" in sys.argv:
            standby.start_node(0)
            assert wait_until(
                lambda: "joining" in standby.run_operator_command("status").stdout, 60)
        edit_configs(standby, local_address, address)
        command = ("restore", backup_file)
        if "--format" in sys.argv:
            delete_state(standby, ["disk.img"])
            command = ("accept-image", "--format")
        result = standby.run_operator_command(*command)
        if result.returncode != 0:
            assert "--highest-token" in result.stderr, result.stderr
            run_checked_command(standby, *command, "--highest-token", issued_token)
        edit_configs(standby, address, local_address)
        token = get_first_token(standby)
        return token <= issued_token, (
            f"expected: a token above {issued_token}; actual: {token}; {result.stderr.strip()}")


run_reproduction(restore_on_standby)
