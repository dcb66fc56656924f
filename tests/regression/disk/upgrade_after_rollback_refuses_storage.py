# case: DISK-121
"""After a rollback and a reset by the previous release, a second upgrade refuses the storage.

The cluster is upgraded without a finalization, and rolled back. Under the previous release, the
operator returns to an earlier copy of the storage, and resets the voters, as its manual says. The
cluster runs on that copy. Then the voters and a node are upgraded again.

Expected: the upgraded node joins, since it uses the cluster's current storage.

--control: the copy is not put back before the reset.
"""

import subprocess

from field_fixture import (IS_CONTROL, connect_client, create_voters, erase_voter_states,
                           get_previous_binary, run_checked_command, start_nodes, stop_nodes,
                           write_data)
from harness import run_reproduction
from support.cluster import BINARY
from support.voter_cluster import VOTER_IDS
from support.voter_storage import has_node_started


def restart_voters(cluster):
    for voter_id in VOTER_IDS:
        cluster.kill_voters(voter_id)
        cluster.start_voter(voter_id)
        cluster.wait_for_redundancy()


def install_release(cluster, binary):
    cluster.binary = binary
    restart_voters(cluster)
    for node_id in cluster.node_ids:
        cluster.stop_node(node_id)
        cluster.start_node(node_id)
        cluster.wait_for_members(cluster.node_ids)


def reproduce_bug():
    with create_voters(2) as cluster:
        device_file, copy_file = cluster.directory / "disk.dev", cluster.directory / "copy.dev"
        cluster.binary = get_previous_binary()
        cluster.start()
        subprocess.run(["cp", "--sparse=always", device_file, copy_file], check=True)
        install_release(cluster, BINARY)
        write_data(connect_client(cluster, 0), 0, "new")
        install_release(cluster, get_previous_binary())
        stop_nodes(cluster)
        if not IS_CONTROL:
            copy_file.rename(device_file)
        erase_voter_states(cluster)
        run_checked_command(cluster, "reset-voters", "--highest-token", 1 << 50,
                            binary=get_previous_binary())
        start_nodes(cluster)
        write_data(connect_client(cluster, 0), 0, "old")
        cluster.binary = BINARY
        restart_voters(cluster)
        cluster.stop_node(0)
        has_started = has_node_started(cluster, 0)
        return (not has_started, f"the upgraded node has started: {has_started}; its last line: "
                                 f"{cluster.read_log('node-0').splitlines()[-1]}")


run_reproduction(reproduce_bug)
