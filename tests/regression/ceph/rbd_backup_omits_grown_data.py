# case: RBD-4 @exclusive
"""`backup` on Ceph omits the data beyond its own host's `disk.size`, and reports success.

The data grows from 4 to 8 MiB as in docs/reference/ceph.md, and a write at 6 MiB is confirmed.
`backup` then runs on a host that has no node, and whose configuration still has 4 MiB.

Expected: as with an image file, the backup has the whole disk. A refusal is accepted.

--control: that host has the new configuration too.
"""

import json

from field_fixture import (IS_CONTROL, connect_client, create_rbd_voters, run_command, run_rbd,
                           start_ceph_cluster, start_nodes, stop_nodes, write_data)
from harness import run_reproduction

DATA_OFFSET = 128 << 10  # In a backup file.
WRITE_OFFSET = 6 << 20


def reproduce_bug():
    with start_ceph_cluster() as ceph, create_rbd_voters(ceph, 1) as cluster:
        cluster.start()
        old_text = cluster.config_file.read_text()
        image_size = json.loads(run_rbd(ceph, "info", "--format", "json", "data"))["size"]
        run_rbd(ceph, "resize", "--no-progress", "--size", (image_size >> 20) + 4, "data")
        cluster.config_file.write_text(old_text.replace('"4MiB"', '"8MiB"'))
        stop_nodes(cluster)
        start_nodes(cluster)
        write_data(connect_client(cluster, 0), WRITE_OFFSET, "sold")
        host_file = cluster.directory / "backup-host.toml"
        host_file.write_text(cluster.config_file.read_text() if IS_CONTROL else old_text)
        backup_file = cluster.directory / "backup.img"
        result = run_command(cluster, "backup", backup_file, config_file=host_file)
        if result.returncode != 0:
            return False, f"backup refuses: {result.stderr.strip()}"
        status = run_command(cluster, "status", config_file=host_file)
        print(status.returncode, status.stdout)
        has_write = backup_file.read_bytes()[DATA_OFFSET + WRITE_OFFSET:][:4] == b"sold"
        return not has_write, f"{result.stdout.strip()} It has the confirmed write: {has_write}"


run_reproduction(reproduce_bug)
