# case: RBD-6 @exclusive
"""A durable write across the end of a shrunk RBD image is confirmed, and stored only in part.

`rbd resize --allow-shrink` removes the second half of the data beside a running node. A client
writes 4 bytes across the new end. Expected: the write fails, as one beyond the end does.

--control: the image keeps its size.
"""

import json
import sys
import time

from harness import run_reproduction
from leads_ceph_fixture import IMAGE_NAME, create_rbd_cluster, run_rbd

HALF_SIZE = 8 << 20


def resize_image(ceph, size):
    run_rbd(ceph, "resize", "--no-progress", "--allow-shrink", "--size", size >> 20, IMAGE_NAME)
    time.sleep(1)


def run_scenario():
    with create_rbd_cluster(1, 2 * HALF_SIZE) as (ceph, cluster):
        client = cluster.start().connect(0)
        client.acquire_lock("seat", "EX")
        size = json.loads(run_rbd(ceph, "info", "--format", "json", IMAGE_NAME))["size"]
        resize_image(ceph, size + (HALF_SIZE if "--control" in sys.argv else -HALF_SIZE))
        reply = client.run_command("DISK.WRITE", HALF_SIZE - 2, "sold", "seat")
        resize_image(ceph, size)
        cluster.kill_nodes(0)
        cluster.start_node(0)
        value = cluster.connect(0).run_command("DISK.READ", HALF_SIZE - 2, 4)
    return reply == "OK" and value != b"sold", (
        f"expected an error or b'sold'; actual: {reply}, and then {value}")


run_reproduction(run_scenario)
