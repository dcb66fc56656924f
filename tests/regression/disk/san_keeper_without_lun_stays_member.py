# case: DISK-116
"""D7: with `san`, a node that alone has lost the LUN is never evicted.

The oldest of three members keeps the lock log, and has a loop device of its own on the LUN's file.
That device starts to fail every read and write. Expected: within 20 s another node can prepare a
transaction, and end the one that was prepared before.

--control: that node is killed instead.
"""

import contextlib
import fcntl
import pathlib
import struct
import sys
import tempfile
import time

from ceph_fixture import create_san_cluster
from harness import run_reproduction
from support.voter_cluster import attach_loop_device
from support.voter_storage import prepare_orphan

RECOVERY_TIME_S = 20


def fail_device(device):
    """A loop device fails each operation beyond its size limit."""
    set_status, get_status, size_limit_offset = 0x4C04, 0x4C05, 32
    with open(device, "rb") as file:
        status = bytearray(fcntl.ioctl(file, get_status, bytes(232)))
        struct.pack_into("<Q", status, size_limit_offset, 512)
        fcntl.ioctl(file, set_status, bytes(status))


def lose_lun_on_keeper():
    with contextlib.ExitStack() as stack:
        lun_file = pathlib.Path(stack.enter_context(tempfile.TemporaryDirectory()), "lun")
        devices = [stack.enter_context(attach_loop_device(lun_file)) for _ in range(2)]
        cluster = stack.enter_context(create_san_cluster(3, devices[1]))
        cluster.write_node_config(0, cluster.config_file.read_text().replace(*reversed(devices)))
        cluster.start_disk()
        for node_id in cluster.node_ids:
            cluster.start_node(node_id)
        prepare_orphan(cluster.connect(1), "first")
        if "--control" in sys.argv:
            cluster.kill_nodes(0)
        else:
            fail_device(devices[0])
        deadline, number = time.monotonic() + RECOVERY_TIME_S, 0
        while time.monotonic() < deadline:
            number += 1
            client = cluster.connect(1)
            _, prepare_reply = client.run_pipeline(
                [("LOCK", f"row/{number}", "EX"), ("TXN.PREPARE", f"xa/{number}")])
            end_reply = cluster.connect(2).run_command("PREPARED.END", "first")
            if has_succeeded := prepare_reply == "OK" and isinstance(end_reply, int):
                break
            time.sleep(0.5)
        status = cluster.run_operator("status", status=None)
        print(status.stdout)
        member_ids = cluster.get_member_ids(1)
    return not has_succeeded, (
        f"expected: a prepare and an end succeed within {RECOVERY_TIME_S} s; actual: "
        f"{prepare_reply} and {end_reply}, members {member_ids}, exit status {status.returncode} "
        "of `status`")


run_reproduction(lose_lun_on_keeper)
