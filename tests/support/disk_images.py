"""Steps of the tests that revert, copy or move the image."""

import contextlib
import signal

from support.cluster import run_interlock
from support.waiting import TIMEOUT, wait_until

DATA_SIZE = 16 << 20


def set_small_disk(cluster):
    cluster.write_settings(f'[disk]\naddress = "{cluster.addresses[0]}"\nsize = {DATA_SIZE}\n')
    cluster.image_file = cluster.directory / "disk.img"
    return cluster


def stop_processes(*processes, signal_number=signal.SIGKILL):
    for process in processes:
        process.send_signal(signal_number)
        process.wait(TIMEOUT)


def run_successfully(*arguments):
    result = run_interlock(*arguments)
    assert result.returncode == 0, result


def save_disk_files(cluster):
    """Returns a function that reverts the disk's host in place, as a snapshot of it would."""
    contents = {path: path.read_bytes() for path in cluster.directory.glob("disk.[is]*")}
    return lambda: [path.write_bytes(content) for path, content in contents.items()]


def wait_for_log(cluster, node_id, text):
    wait_until(lambda: text in cluster.read_log(f"node-{node_id}"), f"node {node_id} logs {text}")


def wait_for_lease(cluster, node_id):
    def has_lease():
        with contextlib.suppress(OSError):
            return cluster.get_info(node_id).get("lease_valid")

    wait_until(has_lease, f"node {node_id} has a lease")
