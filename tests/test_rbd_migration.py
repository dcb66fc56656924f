"""`interlock migrate` takes an image file to three voters and a real Ceph."""

import contextlib
import gzip
import itertools
import random
import re
import signal
import subprocess

import pytest

from support.cluster import BINARY, REPOSITORY, run_interlock
from support.fault_cluster import create_fault_cluster
from support.prepared_load import Transaction, prepare_transaction, verify_transactions
from support.rbd_cluster import create_rbd_cluster, provide_ceph  # noqa: F401
from support.voter_cluster import VOTER_IDS
from support.waiting import TIMEOUT, wait_until
from test_stored_formats import verify_content

# LeakSanitizer does not run under strace, and Debian's librbd is not instrumented.
pytestmark = [pytest.mark.release_only, pytest.mark.exclusive_cpus]

DATA_SIZE = 3 << 20
# The second MiB stays a hole.
RANGES = {0: random.Random(0).randbytes(5000), DATA_SIZE - 9000: random.Random(1).randbytes(9000)}


def edit_config(cluster, pattern, replacement):
    text, count = re.subn(pattern, replacement, cluster.config_file.read_text(), flags=re.M)
    assert count == 1, pattern
    cluster.config_file.write_text(text)


@contextlib.contextmanager
def create_clusters(ceph, node_count=1, cluster_id="migration"):
    """Yields the source and the target, of which only the target's voters run."""
    with create_fault_cluster(node_count) as source, create_rbd_cluster(ceph, node_count) as target:
        for cluster in (source, target):
            edit_config(cluster, r"^cluster_id = .*$", f'cluster_id = "{cluster_id}"')
        for voter_id in VOTER_IDS:
            target.start_voter(voter_id)
        yield source, target


def fill_source(source):
    """Leaves it stopped. Returns a prepared transaction, and the highest incarnation."""
    source.write_settings(f'[disk]\naddress = "{source.addresses[0]}"\nsize = {DATA_SIZE}\n')
    client = source.start().connect(0)
    client.allow_unguarded_writes()
    for offset, value in RANGES.items():
        assert client.run_command("DISK.WRITE", offset, value) == "OK"
    transaction = Transaction("xa/1", ["seat/1", "seat/2"])
    prepare_transaction(client, transaction)
    incarnation = client.get_info()["incarnation"]
    source.kill_nodes(0)
    source.kill_disk()
    return transaction, incarnation


def verify_target(target, transaction, incarnation):
    target.start_node(0)
    target.wait_for_members([0])
    client = target.connect(0)
    expected = bytearray(DATA_SIZE)
    for offset, value in RANGES.items():
        expected[offset:offset + len(value)] = value
    assert client.run_command("DISK.READ", 0, DATA_SIZE) == expected
    assert verify_transactions(client, [transaction]) == [transaction.global_id]
    assert client.get_info()["incarnation"] > incarnation


def list_arguments(source, target):
    return ["migrate", "--from", source.config_file, "--config", target.config_file]


def run_migration(source, target, expected_error=None):
    result = run_interlock(*list_arguments(source, target))
    assert (result.returncode == 0) == (expected_error is None), result
    assert (expected_error or "") in result.stderr


def is_source_usable(source):
    pid_file = source.directory / "disk.pid"
    pid_file.unlink(missing_ok=True)
    source.disk = source.spawn_process("disk", "disk")
    wait_until(lambda: pid_file.exists() or source.disk.poll() is not None,
               "the service serves or exits")
    is_serving = source.disk.poll() is None
    source.kill_disk()
    assert is_serving or "`interlock migrate` has moved it" in source.read_log("disk")
    return is_serving


def has_rbd_image(ceph, target):
    image_name = re.search(r'^rbd_image = "(.*)"$', target.config_file.read_text(), re.M)[1]
    return image_name in subprocess.check_output(
        ["rbd", "--conf", ceph.config_file, "list", "interlock"], text=True).split()


def verify_kill_at_call(ceph, system_call, call_number):
    """Returns whether the command was killed, and which of the two storages were then usable."""
    with create_clusters(ceph) as (source, target):
        content = fill_source(source)
        # Only the reads of the image file count, so that those of the loader do not.
        path_filter = ["-P", source.directory / "disk.img"] if system_call == "pread64" else []
        result = subprocess.run(
            ["strace", "-o", "/dev/null", *path_filter, "-e",
             f"inject={system_call}:error=EINTR:signal=KILL:when={call_number}",
             BINARY, *list_arguments(source, target)],
            capture_output=True, timeout=TIMEOUT, check=False)
        assert result.returncode in (0, -signal.SIGKILL), result
        usability = (is_source_usable(source), has_rbd_image(ceph, target))
        assert usability != (True, True), f"after call {call_number} of {system_call}"
        run_migration(source, target)
        assert not is_source_usable(source)
        verify_target(target, *content)
        return result.returncode != 0, usability


# The reads of the image file surround the founding of the voters and each write to Ceph. The writes
# start the image's run, and then mark it as migrated.
@pytest.mark.parametrize("system_call, stride", [
    ("pwrite64", 1), ("pread64", 6), pytest.param("pread64", 1, marks=pytest.mark.manual)])
def test_migration_that_is_killed_at_each_step_is_repeated(ceph, system_call, stride):
    states = set()
    for call_number in itertools.count(1, stride):
        is_killed, usability = verify_kill_at_call(ceph, system_call, call_number)
        states.add(usability)
        if not is_killed:
            break
    assert states >= {(True, False), (False, True)}
    assert system_call != "pwrite64" or (False, False) in states


@pytest.mark.parametrize("format_name", ["format-1", "format-2"])
def test_image_of_earlier_release_is_migrated(ceph, format_name):
    fixture_directory = REPOSITORY / "tests/fixtures" / format_name
    with create_clusters(ceph, 5, format_name) as (source, target):
        (source.directory / "disk.img").write_bytes(
            gzip.decompress((fixture_directory / "disk.img.gz").read_bytes()))
        if format_name != "format-1":  # Later formats record the identity of their file.
            run_migration(source, target, "it is a copy")
            assert run_interlock("accept-image", "--config", source.config_file,
                                 "--highest-token", 0).returncode == 0
        run_migration(source, target)
        target.start_node(0)
        wait_until(lambda: str(target.get_info(0)["member_ids"]) == "0", "node 3 is evicted")
        verify_content(target, fixture_directory)


def test_refused_migration_leaves_the_source_usable(ceph):
    with create_clusters(ceph) as (source, target):
        run_migration(source, target, "it is missing or empty")
        fill_source(source)
        run_migration(target, source, 'disk.backend must be "image"')
        target_text = target.config_file.read_text()
        for pattern, replacement, message in (
                (r"^cluster_id = .*$", 'cluster_id = "other"', "cluster_id must stay migration"),
                (r"^\[disk\]$", f"[disk]\nsize = {1 << 20}", "disk.size cannot shrink")):
            edit_config(target, pattern, replacement)
            run_migration(source, target, message)
            target.config_file.write_text(target_text)
        source.start_disk()
        run_migration(source, target, "disk service")
        source.kill_disk()
        assert target.run_format().returncode == 0
        run_migration(source, target, "exists, and is never overwritten")
        assert is_source_usable(source)


def test_repeated_migration_keeps_later_writes(ceph):
    with create_clusters(ceph) as (source, target):
        content = fill_source(source)
        run_migration(source, target)
        verify_target(target, *content)
        client = target.connect(0)
        client.allow_unguarded_writes()
        assert client.run_command("DISK.WRITE", 0, "later") == "OK"
        run_migration(source, target)
        assert client.run_command("DISK.READ", 0, 5) == b"later"
        arguments = ("accept-image", "--config", source.config_file)
        assert "since the migration" in run_interlock(*arguments).stderr
        assert run_interlock(*arguments, "--highest-token", 1 << 50).returncode == 0
        assert is_source_usable(source)
