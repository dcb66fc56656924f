# case: DISK-133 @loop
"""On `san`, a node whose own state volume is frozen is evicted, although its LUN works.

The youngest of three nodes, which does not keep the lock log, has its state directory on a file
system of its own, and holds a lock. That file system is frozen for 14 s, as for a snapshot.

Expected: the node stays a member, and keeps its lock.

--control: the file system is not frozen.
"""

import contextlib
import pathlib
import re
import subprocess
import sys
import tempfile
import time

from ceph_fixture import create_san_cluster
from field_fixture import connect_client
from harness import run_reproduction
from support.voter_cluster import attach_loop_device

FREEZE_TIME_S = 14


def freeze_state_volume():
    with contextlib.ExitStack() as stack:
        directory = pathlib.Path(stack.enter_context(tempfile.TemporaryDirectory()))
        volume_file, volume = directory / "volume.img", directory / "volume"
        volume.mkdir()
        subprocess.run(["mkfs.ext4", "-q", volume_file, "16M"], check=True)
        subprocess.run(["mount", "-o", "loop", volume_file, volume], check=True)
        stack.callback(subprocess.run, ["umount", volume], check=True)
        device = stack.enter_context(attach_loop_device(directory / "lun"))
        cluster = stack.enter_context(create_san_cluster(3, device))
        cluster.config_file.write_text(re.sub(
            r'"[^"\n]*node-2.pid"', f'"{volume}/node-2.pid"', cluster.config_file.read_text()))
        cluster.start_disk()
        for node_id in (0, 1):
            cluster.start_node(node_id)
        cluster.spawn_node(2)
        cluster.wait_for_members(cluster.node_ids)
        holder = connect_client(cluster, 2)
        holder.acquire_lock("seat", "EX")
        time.sleep(3)
        assert (volume / "node-2.stamps").exists(), list(volume.iterdir())
        if "--control" not in sys.argv:
            subprocess.run(["fsfreeze", "--freeze", volume], check=True)
            stack.callback(subprocess.run, ["fsfreeze", "--unfreeze", volume], check=True)
        time.sleep(FREEZE_TIME_S)
        member_ids = sorted(cluster.get_member_ids(0))
        reply = connect_client(cluster, 0).execute("LOCK", "seat", "EX", "NOWAIT")
    return member_ids != [0, 1, 2] or isinstance(reply, int), (
        f"expected: members [0, 1, 2] and CONFLICT; actual: {member_ids} and {reply}")


run_reproduction(freeze_state_volume)
