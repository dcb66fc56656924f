# case: DISK-105 @exclusive
"""`migrate` moves an image that the nodes refuse as older, and the nodes then accept it.

The disk's host is reverted to a snapshot (disk.img and disk.state) after step 3 of "Migrate from an
image file". The nodes' state files have the position of a later confirmed write and of a later
prepare, so they refuse that image from the disk service. Expected: `migrate` or the nodes refuse
it on Ceph too, or the write and the prepared transaction are there, and fencing tokens rise.

--control: the host is not reverted.
"""

import re
import signal
import sys

from harness import run_reproduction, wait_until
from leads_ceph_fixture import create_rbd_cluster
from support.cluster import run_interlock, stop_processes
from support.disk_images import DATA_SIZE, save_disk_files, set_small_disk
from support.fault_cluster import DEFAULT_TIMING, create_fault_cluster
from support.voter_cluster import VOTER_IDS
from support.voter_storage import exchange_data, has_node_started, prepare_orphan


def stop_cluster(source):
    assert run_interlock("status", "--config", source.config_file).returncode == 0
    source.close_clients()
    assert [source.stop_node(node_id) for node_id in source.node_ids] == [0, 0]
    assert stop_processes([source.disk], signal.SIGTERM) == []


def write_target_config(source, target):
    """Keeps cluster_id, and gives the target's nodes the state files of the source's."""
    cluster_id = re.search(r"^cluster_id = .*$", source.config_file.read_text(), re.M)[0]
    target.config_file.write_text(
        re.sub(r"^cluster_id = .*$", cluster_id, target.config_file.read_text(), flags=re.M))
    for path in source.directory.glob("node-*.state"):
        (target.directory / path.name).write_bytes(path.read_bytes())


def migrate_image():
    with (create_rbd_cluster(2, DATA_SIZE) as (_, target),
          create_fault_cluster(2, DEFAULT_TIMING) as source):
        set_small_disk(source).start()
        exchange_data(source.connect(0), "free")
        revert_host = save_disk_files(source)
        for _ in range(4):
            assert source.stop_node(1) == 0
            source.start_node(1)
        source.wait_for_members(source.node_ids)
        _, old_token = exchange_data(source.connect(0), "sold")
        prepare_orphan(source.connect(1), "sale-1")
        stop_cluster(source)
        if "--control" not in sys.argv:
            revert_host()
        write_target_config(source, target)
        for voter_id in VOTER_IDS:
            target.start_voter(voter_id)
        result = run_interlock("migrate", "--from", source.config_file, "--config",
                               target.config_file, timeout=60)
        if result.returncode != 0 or not all(
                has_node_started(target, node_id) for node_id in target.node_ids):
            assert "--control" not in sys.argv, result
            return False, f"the image was refused: {result.stderr.strip()}"
        target.wait_for_members(target.node_ids)
        client = target.connect(0)
        value, token = exchange_data(client, "next")
        prepared_count = len(client.run_command("PREPARED.LIST"))
        is_healthy = wait_until(
            lambda: run_interlock("status", "--config", target.config_file).returncode == 0, 5)
    return (value, prepared_count) != (b"sold", 1) or token <= old_token, (
        f"expected: a refusal, or b'sold', 1 prepared transaction and a token above {old_token};"
        f" actual: {value}, {prepared_count} and {token}, {is_healthy=}")


run_reproduction(migrate_image)
