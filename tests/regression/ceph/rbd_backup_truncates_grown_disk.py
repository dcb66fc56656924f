# case: RBD-4 @exclusive
"""C5, C7, A1: on RBD, `backup` takes the data's size from its own file, and omits the rest.

The disk grows from 16 to 32 MiB as docs/reference/ceph.md describes: `rbd resize`, a higher
disk.size, and a restart of the nodes. A node confirms a write at 24 MiB. The backup runs on a host
without a node, whose cluster.toml still has the earlier size. Expected: a refusal, or a backup
whose restore has that write.

--control: the backup's host has the new size too.
"""

import sys

from ceph_fixture import (IMAGE_NAME, create_rbd_cluster, restore_backup, run_rbd, set_config_value,
                          start_ceph_cluster, write_under_lock)
from harness import run_reproduction
from support.cluster import run_interlock

OLD_SIZE, NEW_SIZE, OFFSET = 16 << 20, 32 << 20, 24 << 20


def back_up_grown_disk():
    with start_ceph_cluster() as ceph, create_rbd_cluster(ceph, 2, OLD_SIZE) as cluster:
        cluster.start()
        backup_config_file = cluster.directory / "backup-host.toml"
        backup_config_file.write_text(cluster.config_file.read_text())
        run_rbd(ceph, "resize", "--no-progress", "--size", "3G", IMAGE_NAME)
        set_config_value(cluster.config_file, "size", NEW_SIZE)
        if "--control" in sys.argv:
            set_config_value(backup_config_file, "size", NEW_SIZE)
        for node_id in cluster.node_ids:
            assert cluster.stop_node(node_id) == 0
            cluster.start_node(node_id)
            cluster.wait_for_members(cluster.node_ids)
        write_under_lock(cluster.connect(0), OFFSET, "sold")
        status = run_interlock("status", "--config", backup_config_file)
        backup_file = cluster.directory / "backup"
        result = run_interlock("backup", backup_file, "--config", backup_config_file)
        print(status.stdout, result.stdout, result.stderr)
        if result.returncode != 0:
            return False, f"the backup was refused: {result.stderr.strip()}"
        restore_backup(ceph, cluster, backup_file)
        value = cluster.connect(0).run_command("DISK.READ", OFFSET, 4)
    return value != b"sold", (
        f"expected: a refusal, or b'sold' after the restore; actual: {value}, and exit status "
        f"{status.returncode} of `status` and 0 of `backup` and `restore`")


run_reproduction(back_up_grown_disk)
