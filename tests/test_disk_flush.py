"""A flush fails if, and only if, a completed write of its node may be lost."""

import contextlib
import signal
import subprocess

import pytest

from support.cluster import BINARY, TOLERANT_TIMING
from support.disk_access import create_volume
from support.waiting import TIMEOUT


class FlushCluster:
    """A disk service on a Volume, and two nodes in the program tests/disk/disk_driver.cpp."""

    def __init__(self, stack, cluster):
        self.cluster = cluster
        self.volume = stack.enter_context(create_volume(cluster))
        self.start_disk()
        self._driver = stack.enter_context(subprocess.Popen(
            [BINARY.with_name("disk_driver"), cluster.config_file], text=True,
            stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        stack.callback(self._driver.kill)

    def run_operation(self, node_id, *arguments):
        print(node_id, *arguments, file=self._driver.stdin, flush=True)
        return self._driver.stdout.readline().strip()

    def start_disk(self, *prefix):
        self.cluster.start_disk(self.volume.namespace.prefix + prefix)

    def stop_disk(self, signal_number=signal.SIGKILL):
        self.cluster.disk.send_signal(signal_number)
        return self.cluster.disk.wait(TIMEOUT)


@pytest.fixture
def nodes(create_cluster):
    """Node 1 has a flushed write at offset 0, and node 0 has a write that is not flushed."""
    with contextlib.ExitStack() as stack:
        nodes = FlushCluster(stack, create_cluster(2, TOLERANT_TIMING))
        for operation in ((1, "write", 0), (1, "flush"), (0, "write", 1 << 20)):
            assert nodes.run_operation(*operation) == "ok"
        yield nodes


def test_restart_in_a_new_mount_namespace_fails_no_flush(nodes):
    assert nodes.stop_disk(signal.SIGTERM) == 0
    nodes.start_disk("unshare", "--mount")  # As the systemd unit does.
    assert nodes.run_operation(0, "flush") == "ok"


def test_orderly_stop_and_new_mount_fail_no_flush(nodes):
    assert nodes.stop_disk(signal.SIGTERM) == 0
    nodes.volume.mount_again()
    nodes.start_disk()
    assert nodes.run_operation(0, "flush") == "ok"
    assert nodes.run_operation(1, "verify", 1 << 20) == "ok"


def test_power_loss_fails_only_the_flushes_of_the_writer(nodes):
    nodes.stop_disk()
    nodes.volume.mount_again(nodes.volume.copy_device(nodes.cluster.directory / "copy"))
    nodes.start_disk()
    assert [nodes.run_operation(node_id, "flush") for node_id in (0, 1, 0)] == [
        "io_error", "ok", "io_error"]
    assert nodes.run_operation(0, "verify", 0) == "ok"
    assert nodes.run_operation(0, "write_durably", 0) == "ok"
    assert nodes.run_operation(0, "flush") == "io_error"


def test_writeback_error_that_another_node_saw_outlasts_a_restart(nodes):
    with nodes.volume.fail_writeback():
        assert nodes.run_operation(1, "flush") == "io_error"
        nodes.stop_disk()
    nodes.start_disk()
    assert nodes.run_operation(0, "flush") == "io_error"
    assert [nodes.run_operation(1, "write", 0), nodes.run_operation(1, "flush")] == ["ok", "ok"]


def test_writeback_error_that_a_failed_start_saw_outlasts_it(nodes):
    nodes.stop_disk()
    with nodes.volume.fail_writeback():
        process = nodes.cluster.spawn_process("disk", "disk", prefix=nodes.volume.namespace.prefix)
        assert process.wait(TIMEOUT) == 1
    nodes.start_disk()
    assert nodes.run_operation(0, "flush") == "io_error"
