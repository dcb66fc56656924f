"""Reads and writes of the shared disk, and a volume for its image that a test can fail."""

import contextlib
import os
import re

import pytest

from support.namespaces import Namespace
from support.resp import get_error_code
from support.waiting import wait_until


def get_disk_uri(cluster):
    """Returns the URI that docs/reference/disk-format.md gives."""
    key_file = cluster.directory / "cluster.key"
    identity = key_file.read_text().split(":")[0]
    return f"nbds://{identity}@{cluster.addresses[0]}/?tls-psk-file={key_file}"


def write_bytes(cluster, node_id, value, offset=0):
    client = cluster.connect(node_id).allow_unguarded_writes()
    assert client.run_command("DISK.WRITE", offset, value) == "OK"


def read_bytes(cluster, node_id, offset=0, size=4):
    return cluster.connect(node_id).run_command("DISK.READ", offset, size)


def verify_refused_rejoins(cluster, node_id, cause):
    """The node's incarnation has ended, and it does not serve the image that lacks its position."""
    def list_failed_joins():
        return re.findall("the join failed, and is retried: the shared disk cannot be used.*\n",
                          cluster.read_log(f"node-{node_id}"))

    wait_until(lambda: len(list_failed_joins()) >= 2, f"node {node_id} is refused twice")
    last_line = list_failed_joins()[-1]
    assert cause in last_line and "`interlock accept-image " in last_line, last_line
    join_count = cluster.read_log(f"node-{node_id}").count(" joined;")
    assert not cluster.get_info(node_id).get("lease_valid")
    assert get_error_code(read_bytes(cluster, node_id)) == "TRYAGAIN"
    refusal_count = len(list_failed_joins())
    wait_until(lambda: len(list_failed_joins()) > refusal_count, f"node {node_id} is refused again")
    assert cluster.read_log(f"node-{node_id}").count(" joined;") == join_count


class Volume:
    """ext4 on a thinly provisioned loop device, which only `namespace` has mounted."""

    def __init__(self, namespace, directory, size_mib=24, has_journal=False):
        self.namespace = namespace
        self.mount_point = directory / "volume"
        self._pool = directory / "pool"
        self._device_file = self._pool / "device"
        self.mount_point.mkdir()
        self._pool.mkdir()
        namespace.run_command("mount", "-t", "tmpfs", "-o", f"size={size_mib + 8}m", "tmpfs",
                              self._pool)
        # Without a journal, a failed write leaves the file system writable.
        namespace.run_command("mkfs.ext4", "-q", "-b", 4096, "-I", 256, "-O",
                              "has_journal" if has_journal else "^has_journal", self._device_file,
                              f"{size_mib}m")
        self._mount_device()

    def copy_device(self, path):
        """The copy lacks what is only in the page cache."""
        self.namespace.run_command("cp", self._device_file, path)
        return path

    def mount_again(self, device_copy=None):
        """Unmounts and mounts. With the result of copy_device(), this simulates a power loss."""
        self.namespace.run_command("umount", self.mount_point)
        if device_copy:
            self.namespace.run_command("mv", device_copy, self._device_file)
        self._mount_device()

    @contextlib.contextmanager
    def fail_writeback(self):
        """Meanwhile the device fails each write to a block that has never been written."""
        self.namespace.run_command("sh", "-c", 'cat /dev/zero > "$0" || true', self._pool / "zeros")
        yield
        self.namespace.run_command("rm", self._pool / "zeros")

    def _mount_device(self):
        self.namespace.run_command("mount", "-o", "loop", self._device_file, self.mount_point)


@contextlib.contextmanager
def create_volume(cluster, **options):
    """Yields a Volume that holds the image. Start the disk service in its namespace."""
    if not os.access("/dev/loop-control", os.W_OK):
        pytest.skip("a volume needs a loop device")
    with contextlib.closing(Namespace("mount")) as namespace:
        volume = Volume(namespace, cluster.directory, **options)
        (cluster.directory / "disk.img").symlink_to(volume.mount_point / "disk.img")
        yield volume
