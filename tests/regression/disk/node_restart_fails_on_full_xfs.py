# case: DISK-15 @loop
"""A node without a fence agent does not restart on a full XFS file system.

The node's socket, PID file and state file share a directory, as in the installation runbook.
The script needs root, a loop device and mkfs.xfs. It mounts in a private mount namespace.

--control: the file system is not filled.
"""

import contextlib
import ctypes
import signal
import sys

from disk_fixture import fill_file_system
from harness import Cluster, run_reproduction, wait_until
from operator_fixture import run_command

CLONE_NEWNS = 0x20000


def is_granting(cluster):
    with contextlib.suppress(OSError):
        return isinstance(cluster.connect(0).execute("LOCK", "seat/1", "EX"), int)


def reproduce_bug():
    assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "unshare(CLONE_NEWNS) failed"
    run_command("mount", "--make-rprivate", "/")
    cluster = Cluster(
        1, extra_config='socket_file = "volume/node-0.sock"\npid_file = "volume/node-0.pid"\n'
    )
    volume, device = cluster.directory / "volume", cluster.directory / "device"
    with contextlib.ExitStack() as stack:
        stack.callback(cluster.__exit__)
        volume.mkdir()
        run_command("truncate", "--size", "320M", device)
        run_command("mkfs.xfs", "-q", device)
        run_command("mount", "-o", "loop", device, volume)
        stack.callback(run_command, "umount", "--lazy", volume)
        (cluster.directory / "node-0.sock").symlink_to(volume / "node-0.sock")
        cluster.__enter__()
        if "--control" not in sys.argv:
            fill_file_system(volume)
        cluster.stop_node(0, signal.SIGTERM)
        cluster.start_node(0)
        node = cluster.nodes[0]
        assert wait_until(
            lambda: node.poll() is not None or is_granting(cluster), 20
        ), cluster.read_log("node-0")
        expected = "expected: the restarted node grants a lock"
        if node.poll() is None:
            return False, f"{expected}; actual: it does"
        cause = cluster.read_log("node-0").splitlines()[-1].replace(f"{cluster.directory}/", "")
        return True, f"{expected}; actual: exit status {node.returncode}, {cause}"


run_reproduction(reproduce_bug)
