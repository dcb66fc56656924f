# case: RBD-174 @exclusive
"""On a full pool, a new node blocks the restart of the others if 0.5.0 has created the RBD image.

Only `format` of 0.6.0 allocates the stamp area. In an older image, the first stamp of a node with a
higher ID extends the object, which a full pool refuses. That node stays a member until its
join_timeout, and each later joiner waits for its stamp. The script empties that object, as 0.5.0
leaves it. --control keeps it.
"""

import json
import subprocess

from ceph_fixture import FIRST_DATA_OBJECT_INDEX, IMAGE_NAME, fill_pool, local_ceph, run_rbd
from field_fixture import IS_CONTROL, create_rbd_voters, start_ceph_cluster
from harness import run_reproduction, wait_until

JOIN_TIMEOUT_S = 25


def empty_stamp_object(ceph):
    prefix = json.loads(run_rbd(ceph, "info", "--format", "json", IMAGE_NAME))["block_name_prefix"]
    subprocess.run(["rados", "--conf", ceph.config_file, "--pool", local_ceph.POOL_NAME, "truncate",
                    f"{prefix}.{FIRST_DATA_OBJECT_INDEX - 1:016x}", "0"], check=True)


def reproduce_bug():
    with start_ceph_cluster() as ceph, create_rbd_voters(ceph, 3) as cluster:
        cluster.start_disk()
        if not IS_CONTROL:
            empty_stamp_object(ceph)
        for node_id in (0, 1):
            cluster.spawn_node(node_id)
        cluster.wait_for_members([0, 1])
        fill_pool(ceph)
        cluster.spawn_node(2)
        wait_until(lambda: 2 in cluster.get_member_ids(0), 5)
        cluster.stop_node(1)
        cluster.spawn_node(1)
        wait_until(lambda: cluster.get_info(1) and cluster.get_info(2), JOIN_TIMEOUT_S)
        waiting_ids = [node_id for node_id in (1, 2) if not cluster.get_info(node_id)]
        return bool(waiting_ids), f"nodes without a socket after {JOIN_TIMEOUT_S} s: {waiting_ids}"


run_reproduction(reproduce_bug)
