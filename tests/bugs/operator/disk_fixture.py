"""Restarts of the disk service, and rollbacks of its files."""

import contextlib
import sys
import time

from harness import wait_until

IS_CONTROL = "--control" in sys.argv


def stop_disk(cluster):
    cluster.disk.terminate()
    cluster.disk.wait()


def start_disk(cluster):
    (cluster.directory / "disk.pid").unlink(missing_ok=True)
    cluster.start_disk()
    assert wait_until((cluster.directory / "disk.pid").exists, 15), cluster.read_log("disk")


def run_checked_command(cluster, *arguments):
    result = cluster.run_operator_command(*arguments)
    assert result.returncode == 0, f"{arguments}: {result.stdout}{result.stderr}"
    return result.stdout


def read_files(cluster, names):
    contents = {}
    for name in names:
        with open(cluster.directory / name, "rb") as file:
            contents[name] = file.read(256 << 10)
    return contents


def write_files(cluster, contents):
    for name, content in contents.items():
        with open(cluster.directory / name, "r+b") as file:
            file.write(content)


def access_seat(cluster, node_id, value=None, timeout_s=15):
    """Durably writes `value`, if given, under EX. Returns the content, or None at a timeout."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline and cluster.nodes[node_id].poll() is None:
        with contextlib.suppress(OSError), contextlib.closing(cluster.connect(node_id)) as client:
            if isinstance(client.execute("LOCK", "seat", "EX", timeout_s=3), int) and (
                    value is None or client.execute("DISK.WRITE", 0, value, "seat") == "OK"):
                if type(reply := client.execute("DISK.READ", 0, 4)) is str and len(reply) == 4:
                    return reply
        time.sleep(0.1)
    return None
