"""A disk connection outlives its AES-GCM key, which expires after 2^24 records."""

import concurrent.futures
import os
import pathlib
import subprocess

import pytest

from support.cluster import TOLERANT_TIMING, run_interlock
from support.disk_access import get_disk_uri
from support.waiting import TIMEOUT, wait_until

FIRST_RECORD_NUMBER = (1 << 24) - 512


@pytest.fixture(name="cluster")
def start_disk_with_expiring_keys(create_cluster):
    cluster = create_cluster(1)
    cluster.write_settings(
        f'{TOLERANT_TIMING}\n[disk]\naddress = "{cluster.addresses[0]}"\nsize = "32MiB"\n')
    library_file = cluster.directory / "advance.so"
    source_file = pathlib.Path(__file__).parent / "support/advance_record_numbers.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-D_GNU_SOURCE", source_file, "-lgnutls", "-o",
                    library_file], check=True)
    cluster.count_file = cluster.directory / "record-counts"
    cluster.count_file.touch()
    cluster.prefix = (
        "env", f"LD_PRELOAD={library_file}", f"RECORD_COUNT_FILE={cluster.count_file}",
        f"ASAN_OPTIONS={os.environ.get('ASAN_OPTIONS', '')}:verify_asan_link_order=0")
    cluster.start_disk(cluster.prefix)
    return cluster


def test_backup_continues_after_a_key_update(cluster):
    cluster.start_node(0, cluster.prefix)
    result = run_interlock("backup", cluster.directory / "backup.img", "--config",
                           cluster.config_file, prefix=cluster.prefix)
    assert result.returncode == 0, (result, cluster.read_log("disk"))


# nbdkit corks these replies, of one record and of three.
@pytest.mark.parametrize("request_size", [4 << 10, 32 << 10])
def test_both_ends_replace_their_keys(cluster, request_size):
    subprocess.run([*cluster.prefix, "nbdcopy", "--no-extents", "--connections=1",
                    f"--request-size={request_size}", get_disk_uri(cluster), "null:"],
                   timeout=TIMEOUT, check=True)
    wait_until(lambda: len(cluster.count_file.read_text().split()) == 2, "both sessions have ended")
    assert max(map(int, cluster.count_file.read_text().split())) < FIRST_RECORD_NUMBER


@pytest.mark.parametrize("size, count", [(4 << 10, 600), (1 << 20, 16)])
def test_node_keeps_its_connection_across_key_updates(cluster, size, count):
    cluster.start_node(0, cluster.prefix)
    client = cluster.connect(0).allow_unguarded_writes()
    for index in range(count):
        data = bytes([index % 256]) * size
        assert client.run_command("DISK.WRITE", index * size, data) == "OK"
        assert client.run_command("DISK.READ", index * size, size) == data
    assert cluster.read_log("disk").count("opened a data connection") == 1, cluster.read_log("disk")


def test_keys_are_updated_while_both_directions_are_busy(cluster):
    cluster.start_node(0, cluster.prefix)
    size = 1 << 20

    def exchange_data(index):
        client = cluster.connect(0).allow_unguarded_writes()
        for _ in range(4):
            data = os.urandom(size)
            assert client.run_command("DISK.WRITE", index * size, data) == "OK"
            assert client.run_command("DISK.READ", index * size, size) == data

    with concurrent.futures.ThreadPoolExecutor(8) as executor:
        list(executor.map(exchange_data, range(8)))
    assert cluster.read_log("disk").count("opened a data connection") == 1, cluster.read_log("disk")
