# case: DISK-123 @exclusive
"""`accept-image` of a migrated image file issues fencing tokens that the Ceph cluster has used.

A cluster is migrated to Ceph, where the runbook "Recover from the loss of two state files" runs
once. The operator then returns to the image file with `accept-image`, as docs/reference/ceph.md
permits. Every node runs and answers the command, so it asks for no `--highest-token`.
Expected: the command fails, the nodes refuse the image, or the next token exceeds all earlier ones.

--control: the voters are not reset.
"""

import importlib
import signal
import subprocess
import sys

from harness import run_reproduction, wait_until
from support.cluster import REPOSITORY, run_interlock, stop_processes
from support.fault_cluster import FAULT_TIMING
from support.voter_cluster import VOTER_IDS, create_voter_cluster
from support.voter_storage import exchange_data, revert_voters

sys.path.append(str(REPOSITORY / "tools"))
local_ceph = importlib.import_module("local_ceph")

NODE_IDS = range(2)
SIZE_LINE = 'size = "4MiB"\n'


def run_checked_command(*arguments):
    result = run_interlock(*arguments, timeout=60)
    assert result.returncode == 0, result


def start_nodes(cluster, config_file):
    cluster.config_files = {name: config_file for name in ("disk", "node-0", "node-1")}
    for node_id in NODE_IDS:
        cluster.spawn_node(node_id)


def stop_nodes(cluster):
    cluster.close_clients()
    assert [cluster.stop_node(node_id) for node_id in NODE_IDS] == [0, 0]


def write_image_config(cluster):
    """Returns old.toml, which has the same nodes and state directory as cluster.toml."""
    text = cluster.config_file.read_text()
    tables = [table for table in text.replace("\n[", "\n\0[").split("\0")
              if not table.startswith(("[disk]", "[[voter]]"))]
    config_file = cluster.directory / "old.toml"
    config_file.write_text(
        f'{"".join(tables)}\n[disk]\naddress = "{cluster.addresses[0]}"\n{SIZE_LINE}')
    return config_file


def start_disk_service(cluster, config_file):
    cluster.config_files["disk"] = config_file
    cluster.disk = cluster.spawn_process("disk", "disk")


def reset_voters(cluster):
    incarnations = [cluster.get_info(node_id)["incarnation"] for node_id in NODE_IDS]
    revert_voters(cluster, [b""] * len(VOTER_IDS))
    run_checked_command("reset-voters", "--config", cluster.config_file)
    assert wait_until(lambda: all(
        cluster.get_info(node_id).get("incarnation", 0) > incarnations[node_id]
        for node_id in NODE_IDS), 40)
    cluster.wait_for_members(NODE_IDS)


def return_to_image():
    with local_ceph.start_ceph_cluster() as ceph, create_voter_cluster(
            len(NODE_IDS), FAULT_TIMING,
            disk_table=ceph.format_disk_table("data") + SIZE_LINE) as cluster:
        old_file = write_image_config(cluster)
        start_disk_service(cluster, old_file)
        start_nodes(cluster, old_file)
        cluster.wait_for_members(NODE_IDS)
        exchange_data(cluster.connect(0), "file")
        for voter_id in VOTER_IDS:
            cluster.start_voter(voter_id)
        stop_nodes(cluster)
        assert stop_processes([cluster.disk], signal.SIGTERM) == []
        run_checked_command("migrate", "--from", old_file, "--config", cluster.config_file)
        start_nodes(cluster, cluster.config_file)
        cluster.wait_for_members(NODE_IDS)
        for _ in range(10):
            assert cluster.stop_node(1) == 0
            cluster.start_node(1)
        if "--control" not in sys.argv:
            reset_voters(cluster)
        _, ceph_token = exchange_data(cluster.connect(0), "ceph")

        result = run_interlock("accept-image", "--config", old_file, timeout=60)
        if result.returncode != 0:
            return False, f"accept-image failed: {result.stderr.strip()}"
        stop_nodes(cluster)
        start_disk_service(cluster, old_file)
        start_nodes(cluster, old_file)
        try:
            cluster.wait_for_members(NODE_IDS)
        except (AssertionError, subprocess.TimeoutExpired):
            assert "fencing tokens could be too low" in cluster.read_log("node-0")
            return False, "the nodes refused the image"
        _, token = exchange_data(cluster.connect(0), "next")
    return token <= ceph_token, f"expected: a token above {ceph_token}; actual: {token}"


run_reproduction(return_to_image)
