# case: DISK-172 @exclusive
"""A restore of a Ceph backup on the disk service takes the settings from before the migration.

The cluster migrates to Ceph, where the operator removes every user of `default` and takes a backup.
To return, the nodes start with the old configuration and wait for the disk, and the backup is
restored over the migrated image file. The nodes report that file's position, so it counts as
current, although it is marked as migrated. --control starts the nodes after the restore.
"""

import shutil

from field_fixture import (IS_CONTROL, connect_client, create_rbd_voters, get_report,
                           run_checked_command, run_command, start_ceph_cluster, start_nodes,
                           stop_nodes)
from harness import run_reproduction, wait_until
from support.cluster import Cluster
from support.voter_cluster import VOTER_IDS


def spawn_nodes(cluster):
    for node_id in cluster.node_ids:
        cluster.spawn_node(node_id)


def reproduce_bug():
    with start_ceph_cluster() as ceph, create_rbd_voters(ceph, 2) as cluster:
        ceph_file, image_file = cluster.directory / "ceph.toml", cluster.directory / "old.toml"
        shutil.copy(cluster.config_file, ceph_file)
        cluster.config_file.write_text(cluster.config_file.read_text().split("[[voter]]")[0])
        cluster.write_settings(f'[disk]\naddress = "{cluster.addresses[0]}"\nsize = "4MiB"\n')
        shutil.copy(cluster.config_file, image_file)
        Cluster.start_disk(cluster)
        start_nodes(cluster)
        run_checked_command(cluster, "lockspace", "create", "reports", "--users", "all")
        stop_nodes(cluster)
        cluster.disk.terminate()
        cluster.disk.wait()

        shutil.copy(ceph_file, cluster.config_file)
        for voter_id in VOTER_IDS:
            cluster.start_voter(voter_id)
        run_checked_command(cluster, "migrate", "--from", image_file)
        start_nodes(cluster)
        run_checked_command(cluster, "lockspace", "set", "default", "--users", "none")
        backup_file = cluster.directory / "backup.img"
        run_checked_command(cluster, "backup", backup_file)
        stop_nodes(cluster)

        shutil.copy(image_file, cluster.config_file)
        if not IS_CONTROL:
            spawn_nodes(cluster)
            assert wait_until(lambda: [problem["code"] for problem in get_report(
                cluster, "status")["problems"]].count("not_member") == cluster.node_count, 20)
        result = run_command(cluster, "restore", backup_file, "--highest-token", 0)
        assert result.returncode == 0, result
        Cluster.start_disk(cluster)
        if IS_CONTROL:
            spawn_nodes(cluster)
        cluster.wait_for_members(cluster.node_ids)
        reply = connect_client(cluster, 0).execute("LOCK", "seat", "EX")
        return isinstance(reply, int), f"the LOCK of the user that the backup excludes: {reply}"


run_reproduction(reproduce_bug)
