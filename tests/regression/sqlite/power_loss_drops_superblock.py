# case: SQL-13 @loop @race
"""Commits are confirmed on top of a superblock that a power loss has dropped, and cannot be opened
again.

Two programs open the first database of a blank disk. The first, on node 0, writes the superblock.
The second, on node 1, reads it while its fdatasync is in progress. The host of the disk service and
node 0 then loses power. The second program continues after the restart, and commits 10 rows.

strace delays the fdatasync. The power loss is SIGKILL and an ext4 shutdown without a log flush.
The script needs root, a loop device and strace. It mounts in a private mount namespace.

--control: the same power loss, but the second program opens the database after it.
"""

import concurrent.futures
import contextlib
import ctypes
import fcntl
import os
import sqlite3
import struct
import subprocess
import sys
import time

from harness import run_reproduction, wait_until
from operator_fixture import run_command
from sqlite_fixture import EXTENSION_PATH, Backend, create_cluster, load_extension, query_value

CLONE_NEWNS = 0x20000
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
ROW_COUNT = 10
OPEN_DATABASE_SOURCE = """
import ctypes, sqlite3, sys
library, handle = ctypes.CDLL("libsqlite3.so.0"), ctypes.c_void_p()
library.sqlite3_open(b":memory:", ctypes.byref(handle))
library.sqlite3_enable_load_extension(handle, 1)
assert library.sqlite3_load_extension(handle, sys.argv[1].encode(), None, None) == 0
sqlite3.connect(sys.argv[2], uri=True)
"""


def has_superblock(image_path):
    with open(image_path, "rb") as image:
        return b"INTERLOCKDB\0" in image.read(4 << 20)


def shut_down_file_system(mount_point):
    descriptor = os.open(mount_point, os.O_RDONLY)
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    os.close(descriptor)


def insert_rows(backend):
    """Returns the number of confirmed rows."""
    confirmed_count = 0
    try:
        with contextlib.closing(backend.open_connection(1)) as connection:
            connection.execute("CREATE TABLE sales(seat)")
            for seat in range(ROW_COUNT):
                connection.execute("INSERT INTO sales VALUES (?)", (seat,))
                confirmed_count += 1
    except sqlite3.Error as error:
        print(f"second program: {error.sqlite_errorname}")
    return confirmed_count


def reproduce_bug():
    is_control = "--control" in sys.argv
    assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "unshare(CLONE_NEWNS) failed"
    run_command("mount", "--make-rprivate", "/")
    load_extension()
    cluster = create_cluster(2, "16MiB")
    backend = Backend(cluster, "interlock")
    volume, device = cluster.directory / "volume", cluster.directory / "device"
    with contextlib.ExitStack() as stack:
        stack.callback(cluster.__exit__)
        volume.mkdir()
        run_command("mkfs.ext4", "-q", "-b", "4096", "-I", "256", device, "64m")
        run_command("mount", "-o", "loop", device, volume)
        stack.callback(subprocess.run, ["umount", "--lazy", volume])
        (cluster.directory / "disk.img").symlink_to("volume/disk.img")
        cluster.__enter__()

        tracer = cluster.start_process(
            "strace",
            "strace",
            "-f",
            "-p",
            cluster.disk.pid,
            "-o",
            os.devnull,
            "-e",
            "trace=fdatasync",
            "-e",
            "inject=fdatasync:delay_enter=1500ms",
        )
        assert wait_until(lambda: "attached" in cluster.read_log("strace"), 5), cluster.read_log(
            "strace"
        )
        first_program = cluster.start_process(
            "first", sys.executable, "-c", OPEN_DATABASE_SOURCE, EXTENSION_PATH, backend.get_uri(0)
        )
        assert wait_until(lambda: has_superblock(volume / "disk.img"), 20), cluster.read_log(
            "first"
        )
        executor = concurrent.futures.ThreadPoolExecutor(1)
        second_program = None if is_control else executor.submit(insert_rows, backend)
        time.sleep(0.5)

        assert os.path.ismount(volume), f"{volume} is not a mount point"
        shut_down_file_system(volume)
        for process in (cluster.disk, cluster.nodes[0], first_program, tracer):
            process.kill()
        for process in (cluster.disk, cluster.nodes[0], first_program, tracer):
            process.wait()
        run_command("umount", volume)
        run_command("mount", "-o", "loop", device, volume)
        print(f"superblock after the power loss: {has_superblock(volume / 'disk.img')}")
        cluster.start_disk()
        cluster.start_node(0)
        cluster.wait_until_healthy()

        confirmed_count = (second_program or executor.submit(insert_rows, backend)).result(60)
        try:
            actual = query_value(backend.open_connection(1), "SELECT count(*) FROM sales")
        except sqlite3.Error as error:
            actual = error.sqlite_errorname
    return (
        confirmed_count != 0 and actual != confirmed_count,
        f"confirmed rows that a new connection reads: expected {confirmed_count}, actual {actual}",
    )


run_reproduction(reproduce_bug)
