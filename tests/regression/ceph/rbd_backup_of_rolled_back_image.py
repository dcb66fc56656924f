# case: RBD-5 @exclusive
"""`backup` succeeds on an RBD image that the nodes refuse, and so lacks confirmed writes.

A write is confirmed after an RBD snapshot, and a backup is taken. The image is then rolled back to
the snapshot, and the node refuses it. Then the next `backup` runs.

Expected: as with an image file, `backup` fails on a refused image, or has the confirmed write.

--control: the image is not rolled back.
"""

from field_fixture import (IS_CONTROL, connect_client, create_rbd_voters, run_checked_command,
                           run_command, run_rbd, start_ceph_cluster, stop_nodes, write_data)
from harness import run_reproduction
from support.voter_storage import has_node_started

DATA_OFFSET = 128 << 10  # In a backup file.


def reproduce_bug():
    with start_ceph_cluster() as ceph, create_rbd_voters(ceph, 1) as cluster:
        cluster.start()
        write_data(connect_client(cluster, 0), 0, "free")
        run_rbd(ceph, "snap", "create", "--no-progress", "data@old")
        write_data(connect_client(cluster, 0), 0, "sold")
        backup_file = cluster.directory / "backup.img"
        run_checked_command(cluster, "backup", backup_file)
        assert backup_file.read_bytes()[DATA_OFFSET:][:4] == b"sold"
        stop_nodes(cluster)
        if not IS_CONTROL:
            run_rbd(ceph, "snap", "rollback", "--no-progress", "data@old")
        assert has_node_started(cluster, 0) == IS_CONTROL
        backup_file = cluster.directory / "next-backup.img"
        result = run_command(cluster, "backup", backup_file)
        data = backup_file.read_bytes()[DATA_OFFSET:][:4] if result.returncode == 0 else None
        return (data not in (None, b"sold"),
                f"backup exits with {result.returncode}, and has {data}; confirmed: b'sold'")


run_reproduction(reproduce_bug)
