# case: RBD-5 @exclusive
"""A2, C5: on RBD, `backup` succeeds on an image that the nodes refuse as an older copy.

Default: an earlier `rbd copy` takes the image's name, while the nodes run on the original.
--rollback: the nodes stop, and `rbd snap rollback` reverts the image.
A node that starts refuses the image. Expected: `backup` refuses it too, or has the confirmed write.

--control: the image stays as it is.
"""

import sys

from ceph_fixture import (BACKUP_DATA_OFFSET, IMAGE_NAME, create_rbd_cluster, run_rbd,
                          start_ceph_cluster, write_under_lock)
from harness import run_reproduction
from support.cluster import run_interlock
from support.voter_storage import OLDER_STORAGE, verify_refusal


def back_up_older_copy():
    with start_ceph_cluster() as ceph, create_rbd_cluster(ceph, 2) as cluster:
        cluster.start_disk()
        cluster.start_node(0)
        client = cluster.connect(0)
        write_under_lock(client, 0, "free")
        run_rbd(ceph, "snap", "create", "--no-progress", f"{IMAGE_NAME}@old")
        run_rbd(ceph, "copy", "--no-progress", IMAGE_NAME, "interlock/copy")
        write_under_lock(client, 0, "sold")
        if "--control" not in sys.argv:
            if "--rollback" in sys.argv:
                cluster.close_clients()
                assert cluster.stop_node(0) == 0
                run_rbd(ceph, "snap", "rollback", "--no-progress", f"{IMAGE_NAME}@old")
            else:
                run_rbd(ceph, "rename", IMAGE_NAME, "interlock/original")
                run_rbd(ceph, "rename", "copy", f"interlock/{IMAGE_NAME}")
            verify_refusal(cluster, 1, OLDER_STORAGE)
        backup_file = cluster.directory / "backup"
        result = run_interlock("backup", backup_file, "--config", cluster.config_file)
        if result.returncode != 0:
            assert "--control" not in sys.argv, result
            return False, f"the backup was refused: {result.stderr.strip()}"
        with backup_file.open("rb") as file:
            file.seek(BACKUP_DATA_OFFSET)
            value = file.read(4)
    return value != b"sold", (
        f"expected: a refusal, or b'sold' in the backup; actual: exit status 0 and {value}")


run_reproduction(back_up_older_copy)
