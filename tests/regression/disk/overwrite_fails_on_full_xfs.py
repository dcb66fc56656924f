# case: DISK-15 @loop
"""On a full XFS, an overwrite of allocated blocks succeeds before a restart of the service, and
fails after it.

The script needs root, a loop device and mkfs.xfs. It mounts in a private mount namespace.

--control: the service is not restarted. --ext4: the same steps on ext4.
"""

import contextlib
import ctypes
import sys

from disk_fixture import fill_file_system
from harness import Cluster, run_reproduction
from operator_fixture import run_command

CLONE_NEWNS = 0x20000
WRITE_SIZE = 8192


def write_block(cluster, character):
    with contextlib.closing(cluster.connect(0)) as client:
        client.acquire_lock("block/0", "EX")
        return client.execute("DISK.WRITE", 0, character * WRITE_SIZE, "block/0")


def reproduce_bug():
    assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "unshare(CLONE_NEWNS) failed"
    run_command("mount", "--make-rprivate", "/")
    cluster = Cluster(1)
    volume, device = cluster.directory / "volume", cluster.directory / "device"
    with contextlib.ExitStack() as stack:
        stack.callback(cluster.__exit__)
        volume.mkdir()
        run_command("truncate", "--size", "320M", device)
        run_command("mkfs.ext4" if "--ext4" in sys.argv else "mkfs.xfs", "-q", device)
        run_command("mount", "-o", "loop", device, volume)
        stack.callback(run_command, "umount", "--lazy", volume)
        (cluster.directory / "disk.img").symlink_to("volume/disk.img")
        cluster.__enter__()
        assert write_block(cluster, "a") == "OK"
        fill_file_system(volume)
        print(f"overwrite on the full file system: {write_block(cluster, 'b')}")
        if "--control" not in sys.argv:
            cluster.disk.terminate()
            cluster.disk.wait()
            cluster.start_disk()
            cluster.wait_until_healthy()
        reply = write_block(cluster, "c")
    return reply != "OK", f"overwrite of {WRITE_SIZE} allocated bytes: expected OK, actual {reply}"


run_reproduction(reproduce_bug)
