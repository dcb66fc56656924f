"""Compares durable writes through a cluster of three nodes with plain nbdkit over TLS.

    PYTHONPATH=tests python3 tests/disk/durable_write_benchmark.py BUILD_DIRECTORY...

Each build needs the targets interlock_cli, interlock_disk_plugin and durable_write_benchmark.
"""

import contextlib
import os
import pathlib
import subprocess
import sys

from support.cluster import Cluster, reserve_port
from support.waiting import wait_until

REGION_SIZE = 64 << 20
DATA_OFFSET = 128 << 10
ROUND_COUNT = 3


def fill_region(path, offset):
    """Allocates the blocks, so that no measured flush commits the file system's journal."""
    with open(path, "r+b", buffering=0) as file:
        for position in range(offset, offset + REGION_SIZE, 8192):
            os.pwrite(file.fileno(), bytes(8192), position)
        os.fsync(file.fileno())


def start_cluster(stack, build_directory):
    cluster = stack.enter_context(
        contextlib.closing(Cluster(3, binary=build_directory / "bin/interlock")))
    cluster.start()
    assert cluster.stop_node(0) == 0  # The benchmark embeds it.
    fill_region(cluster.directory / "disk.img", DATA_OFFSET)
    return cluster


def start_nbdkit(stack, directory):
    """Returns its URI."""
    image_file, key_file, pid_file = (directory / f"plain.{name}" for name in ("img", "psk", "pid"))
    image_file.touch()
    fill_region(image_file, 0)
    key_file.write_text(f"benchmark:{os.urandom(32).hex()}\n")
    port = stack.enter_context(reserve_port()).getsockname()[1]
    server = stack.enter_context(subprocess.Popen(
        ["nbdkit", "--foreground", "--ipaddr=127.0.0.1", f"--port={port}", "--tls=require",
         f"--tls-psk={key_file}", f"--pidfile={pid_file}", "file", image_file]))
    stack.callback(server.kill)
    wait_until(pid_file.exists, "nbdkit listens")
    return f"nbds://benchmark@127.0.0.1:{port}/?tls-psk-file={key_file}"


def run_benchmark(build_directories):
    with contextlib.ExitStack() as stack:
        programs = [path / "bin/durable_write_benchmark" for path in build_directories]
        clusters = [start_cluster(stack, path) for path in build_directories]
        plain_command = [programs[0], "nbd", start_nbdkit(stack, clusters[0].directory)]
        commands = {"nbdkit": (plain_command, []),
                    "nbdkit+state": (plain_command, [clusters[0].directory / "plain.state"])}
        for path, program, cluster in zip(build_directories, programs, clusters):
            commands[str(path)] = ([program, "node", cluster.config_file], [])
        for depth in (1, 16):
            for _ in range(ROUND_COUNT):
                for name, (command, options) in commands.items():
                    result = subprocess.run([*command, str(depth), *options], capture_output=True,
                                            text=True, check=True)
                    print(f"depth={depth} {result.stdout.strip()} {name}", flush=True)


if __name__ == "__main__":
    run_benchmark([pathlib.Path(argument).resolve() for argument in sys.argv[1:]])
