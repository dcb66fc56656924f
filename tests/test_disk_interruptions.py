"""`restore` and `accept-image` are killed before each change of a file, and the service starts."""

import itertools
import shutil
import signal
import subprocess

import pytest

from support.cluster import BINARY, run_interlock
from support.disk_access import read_bytes, write_bytes
from support.fault_cluster import create_fault_cluster
from support.waiting import TIMEOUT, wait_until

# LeakSanitizer does not run under strace.
pytestmark = pytest.mark.release_only

DATA_SIZE = 2 << 20
OFFSETS = (0, DATA_SIZE - 4)
# strace counts each system call separately. fdatasync is the last, and follows the last change.
SYSTEM_CALLS = ["pwrite64", "ftruncate", "fallocate", "/chown", "fsync", "fdatasync"]
RENAMING_CALLS = ["/^unlink", "linkat", "?link", "/^rename"]


@pytest.fixture(name="cluster")
def start_small_cluster():
    with create_fault_cluster(1) as cluster:
        cluster.write_settings(f'[disk]\naddress = "{cluster.addresses[0]}"\nsize = {DATA_SIZE}\n')
        cluster.image_file = cluster.directory / "disk.img"
        yield cluster.start()


def write_and_stop(cluster, value):
    for offset in OFFSETS:
        write_bytes(cluster, 0, value, offset)
    assert cluster.stop_node(0) == 0
    cluster.kill_disk()


def run_until_call(cluster, system_call, call_number, *arguments):
    """Returns whether the command was killed, which is on entry to that call."""
    result = subprocess.run(
        ["strace", "-o", "/dev/null", "-e",
         f"inject={system_call}:error=EINTR:signal=KILL:when={call_number}",
         BINARY, *arguments, "--config", cluster.config_file],
        capture_output=True, timeout=TIMEOUT, check=False)
    assert result.returncode in (0, -signal.SIGKILL), result
    return result.returncode != 0


def try_start_service(cluster):
    pid_file = cluster.directory / "disk.pid"
    pid_file.unlink(missing_ok=True)
    cluster.disk = cluster.spawn_process("disk", "disk")
    wait_until(lambda: pid_file.exists() or cluster.disk.poll() is not None,
               "the service serves or exits")
    return cluster.disk.poll() is None


def read_whole_value(cluster):
    cluster.start_node(0)
    [value] = {read_bytes(cluster, 0, offset) for offset in OFFSETS}
    return value


@pytest.mark.parametrize("system_call", SYSTEM_CALLS + RENAMING_CALLS)
def test_interrupted_restore_leaves_the_previous_or_the_restored_image(cluster, system_call):
    backup_file = cluster.directory / "backup"
    for offset in OFFSETS:
        write_bytes(cluster, 0, "past", offset)
    assert run_interlock("backup", backup_file, "--config", cluster.config_file).returncode == 0
    for call_number in itertools.count(1):
        previous_value = b"%4d" % call_number
        write_and_stop(cluster, previous_value)
        previous_content = cluster.image_file.read_bytes()
        is_killed = run_until_call(cluster, system_call, call_number, "restore", backup_file)
        assert previous_content in [path.read_bytes()
                                    for path in cluster.directory.glob("disk.img*")]
        assert try_start_service(cluster), f"{call_number=}"
        assert read_whole_value(cluster) in ([b"past", previous_value] if is_killed else [b"past"])
        if not is_killed:
            assert call_number > 1 or system_call.startswith("?")
            break


@pytest.mark.parametrize("system_call", SYSTEM_CALLS)
@pytest.mark.parametrize("image_kind", ["current", "copied", "missing"])
def test_interrupted_acceptance_serves_the_image_or_can_be_repeated(cluster, image_kind,
                                                                    system_call):
    arguments = ["accept-image",
                 *(["--format", "--highest-token", "0"] if image_kind == "missing" else [])]
    for call_number in itertools.count(1):
        value = b"%4d" % call_number
        write_and_stop(cluster, value)
        if image_kind != "current":
            original_file = cluster.image_file.rename(cluster.directory / "original")
        if image_kind == "copied":
            shutil.copy(original_file, cluster.image_file)
        is_killed = run_until_call(cluster, system_call, call_number, *arguments)
        if not try_start_service(cluster):
            assert is_killed and image_kind != "current", f"{call_number=}"
            result = run_interlock(*arguments, "--config", cluster.config_file)
            assert result.returncode == 0 and try_start_service(cluster), result
        assert read_whole_value(cluster) == (bytes(4) if image_kind == "missing" else value)
        if not is_killed:
            assert call_number > 1
            break


def test_restore_does_not_replace_an_image_that_a_service_has_created_meanwhile(cluster):
    backup_file = cluster.directory / "backup"
    assert run_interlock("backup", backup_file, "--config", cluster.config_file).returncode == 0
    write_and_stop(cluster, "lost")
    for path in (cluster.image_file, *cluster.directory.glob("*.state")):
        path.unlink()
    content = backup_file.read_bytes()
    with subprocess.Popen(
            [BINARY, "restore", "-", "--highest-token", "0", "--config", cluster.config_file],
            stdin=subprocess.PIPE, stderr=subprocess.PIPE) as restore:
        restore.stdin.write(content[:DATA_SIZE])
        cluster.start()
        write_bytes(cluster, 0, "sold")
        assert b"another disk service" in restore.communicate(content[DATA_SIZE:], TIMEOUT)[1]
    assert read_bytes(cluster, 0) == b"sold"
