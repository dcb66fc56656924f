# case: DISK-16 @loop @race
"""When a backup's preserved blocks fill the file system, application writes fail and the backup
succeeds.

The file system has about 8 MiB free. While `backup -` waits for its reader, the application
overwrites existing data until less than 1.5 MiB is free, and then writes 1 MiB to a new range.
The script needs root, a loop device and mkfs.ext4. It mounts in a private mount namespace.

--control: the same writes, without the backup.
"""

import contextlib
import ctypes
import os
import shutil
import subprocess
import sys

from harness import BINARY, Cluster, run_reproduction
from operator_fixture import run_command

CLONE_NEWNS = 0x20000
MIB = 1 << 20
OVERWRITE_SIZE = 64 << 10


def reproduce_bug():
    assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "unshare(CLONE_NEWNS) failed"
    run_command("mount", "--make-rprivate", "/")
    cluster = Cluster(1)
    volume, device = cluster.directory / "volume", cluster.directory / "device"
    config_path = cluster.get_config_path("disk")
    config_path.write_text(
        config_path.read_text().replace(
            "[disk]\n", '[disk]\nimage_file = "volume/disk.img"\nsize = "32MiB"\n'
        )
    )
    with contextlib.ExitStack() as stack:
        stack.callback(cluster.__exit__)
        volume.mkdir()
        run_command("mkfs.ext4", "-q", "-b", 4096, "-I", 256, "-m", 0, device, "64M")
        run_command("mount", "-o", "loop", device, volume)
        stack.callback(run_command, "umount", "--lazy", volume)
        cluster.__enter__()
        client = cluster.connect(0)
        client.acquire_lock("table", "EX")
        for offset in range(0, 24 * MIB, MIB):
            assert client.execute("DISK.WRITE", offset, b"a" * MIB, "table") == "OK"
        with open(volume / "filler", "wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(volume).free - 8 * MIB)

        backup = None
        if "--control" not in sys.argv:
            backup = cluster.start_process(
                "backup", BINARY, "backup", "-", "--config", config_path, stdout=subprocess.PIPE
            )
            assert backup.stdout.read(1), cluster.read_log("backup")
        replies = []
        for offset in range(8 * MIB, 16 * MIB, OVERWRITE_SIZE):
            if shutil.disk_usage(volume).free < 1.5 * MIB:
                break
            replies.append(client.execute("DISK.WRITE", offset, b"b" * OVERWRITE_SIZE, "table"))
        replies += [client.execute("DISK.WRITE", 24 * MIB, b"c" * MIB, "table") for _ in range(5)]
        errors = [reply for reply in replies if reply != "OK"]
        if backup:
            backup.communicate()
        return (
            bool(errors),
            (
                "expected: every write succeeds, and the backup fails if space runs out; actual:"
                f" {len(errors)} failed writes {sorted(set(errors))}, backup exit status"
                f" {backup and backup.returncode}"
            ),
        )


run_reproduction(reproduce_bug)
