"""No command passes a damaged lock log on in silence, and an operator can discard one."""

import os
import subprocess

import pytest

from support.cluster import BINARY, run_interlock
from support.disk_access import read_bytes, write_bytes
from support.resp import get_error_code
from support.waiting import TIMEOUT

DATA_SIZE = 1 << 20
SLOTS_OFFSET = (128 << 10) + DATA_SIZE
LOCK_NAME = "seat/17/with/a/name/that/is/found/in/the/image"


def run_command(cluster, *arguments):
    return run_interlock(*arguments, "--config", cluster.config_file)


def stream_backup(cluster):
    return subprocess.run([BINARY, "backup", "-", "--config", cluster.config_file],
                          capture_output=True, timeout=TIMEOUT, check=False)


def store_lock(cluster, name):
    assert not get_error_code(cluster.connect(0).run_command("LOCK", name, "EX", "PERSISTENT"))


def stop_cluster(cluster):
    cluster.close_clients()
    for process in (cluster.nodes[0], cluster.disk):
        process.terminate()
        process.wait(TIMEOUT)


def damage_log(cluster, damage):
    with open(cluster.directory / "disk.img", "r+b") as image:
        if damage == "truncation":
            image.truncate(SLOTS_OFFSET + 8192)
        else:
            offset = image.read().index(LOCK_NAME.encode()) if damage == "record" else SLOTS_OFFSET
            os.pwrite(image.fileno(), b"?", offset)


def verify_start_without_locks(cluster):
    cluster.start()
    assert read_bytes(cluster, 0, DATA_SIZE - 4) == b"sold"
    assert cluster.connect(0).run_command("ORPHAN.LIST") == []
    store_lock(cluster, LOCK_NAME)
    stop_cluster(cluster)
    assert len(cluster.start().connect(0).run_command("ORPHAN.LIST")) == 1


@pytest.fixture(name="cluster")
def start_cluster_with_locks(create_cluster):
    cluster = create_cluster(1)
    cluster.write_settings(f'[disk]\naddress = "{cluster.addresses[0]}"\nsize = {DATA_SIZE}\n')
    write_bytes(cluster.start(), 0, "sold", DATA_SIZE - 4)
    for name in (LOCK_NAME, "later"):
        store_lock(cluster, name)
    return cluster


@pytest.mark.parametrize("damage", ["record", "slot_header"])
def test_backup_reports_damage_and_restores_only_without_the_log(cluster, damage):
    assert run_command(cluster, "backup", cluster.directory / "intact").returncode == 0
    assert stream_backup(cluster).returncode == 0
    damage_log(cluster, damage)
    backup_file = cluster.directory / "damaged"
    result = run_command(cluster, "backup", backup_file)
    assert result.returncode == 1 and "lock log is damaged" in result.stderr, result
    streamed = stream_backup(cluster)
    assert streamed.returncode == 1 and b"lock log is damaged" in streamed.stderr, streamed.stderr
    assert len(streamed.stdout) == backup_file.stat().st_size
    stop_cluster(cluster)

    image = (cluster.directory / "disk.img").read_bytes()
    result = run_command(cluster, "restore", backup_file)
    assert result.returncode != 0 and "--discard-lock-log" in result.stderr, result
    assert (cluster.directory / "disk.img").read_bytes() == image
    assert run_command(cluster, "restore", backup_file, "--discard-lock-log").returncode == 0
    verify_start_without_locks(cluster)


@pytest.mark.parametrize("damage", ["record", "slot_header", "truncation"])
def test_operator_discards_a_damaged_log_and_keeps_the_data(cluster, damage):
    stop_cluster(cluster)
    damage_log(cluster, damage)
    image = (cluster.directory / "disk.img").read_bytes()
    result = run_command(cluster, "accept-image")
    assert result.returncode != 0 and "--discard-lock-log" in result.stderr, result
    assert (cluster.directory / "disk.img").read_bytes() == image
    result = run_command(cluster, "accept-image", "--discard-lock-log")
    assert result.returncode == 0 and "every persistent lock" in result.stdout, result
    verify_start_without_locks(cluster)
