"""A backup on a real Ceph is of one instant, or fails."""

import concurrent.futures
import importlib
import json
import re
import struct
import subprocess
import time

import pytest
from local_ceph import POOL_NAME

from support.cluster import BINARY, TOLERANT_TIMING, run_interlock
from support.rbd_cluster import provide_ceph, start_rbd_cluster  # noqa: F401
from support.voter_storage import exchange_data

# Debian's librbd is not instrumented.
pytestmark = [pytest.mark.release_only, pytest.mark.exclusive_cpus]

BACKUP_DATA_OFFSET = 128 << 10
HOLD, CONFIRM = 0, 1
MAX_HOLD_TIME_S = 2


def run_rbd(ceph, cluster, *arguments):
    """The image's name follows `arguments`."""
    name = re.search(r'^rbd_image = "(.*)"$', cluster.config_file.read_text(), re.M)[1]
    return subprocess.check_output(
        ["rbd", "--conf", ceph.config_file, "--pool", POOL_NAME, *arguments, name], text=True)


def run_backup(cluster):
    """Returns the error message, or the first three bytes of the backup's data."""
    backup_file = cluster.directory / "backup"
    backup_file.unlink(missing_ok=True)
    result = run_interlock("backup", backup_file, "--config", cluster.config_file, timeout=120)
    assert backup_file.exists() == (result.returncode == 0), result
    return result.stderr if result.returncode else backup_file.read_bytes()[BACKUP_DATA_OFFSET:][:3]


def test_backup_needs_each_member(ceph):
    with start_rbd_cluster(ceph, 2, TOLERANT_TIMING) as cluster:
        exchange_data(cluster.connect(0), b"one")
        cluster.kill_nodes(0, 1)
        assert "node 0 has not confirmed" in run_backup(cluster)
        assert run_rbd(ceph, cluster, "snap", "list") == ""
        for node_id in cluster.node_ids:
            cluster.run_operator("evict", node_id, status=None, timeout=1)
        assert run_backup(cluster) == b"one"


def test_backup_of_stopped_cluster_succeeds(ceph):
    with start_rbd_cluster(ceph, 2) as cluster:
        exchange_data(cluster.connect(0), b"one")
        cluster.close_clients()
        assert [cluster.stop_node(node_id) for node_id in cluster.node_ids] == [0, 0]
        assert run_backup(cluster) == b"one"
        cluster.start_node(0)
        assert exchange_data(cluster.connect(0), b"two")[0] == b"one"


def test_backup_fails_if_its_snapshot_is_removed(ceph):
    with start_rbd_cluster(ceph, 1) as cluster, subprocess.Popen(
            [BINARY, "backup", "-", "--config", cluster.config_file], stdout=subprocess.PIPE,
            stderr=subprocess.PIPE) as backup:
        assert backup.stdout.read(1)
        run_rbd(ceph, cluster, "snap", "purge", "--no-progress")
        assert b"has been removed" in backup.communicate()[1] and backup.returncode != 0


def test_hold_without_snapshot_ends_and_is_not_confirmed(ceph):
    rados = importlib.import_module("rados").Rados(conffile=str(ceph.config_file))
    with start_rbd_cluster(ceph, 1, TOLERANT_TIMING) as cluster, rados as connection:
        image_id = json.loads(run_rbd(ceph, cluster, "info", "--format", "json"))["id"]
        pool, client = connection.open_ioctx(POOL_NAME), cluster.connect(0)

        def request_receipt(operation):
            replies = concurrent.futures.Future()
            pool.aio_notify(f"interlock_writers.{image_id}.0",
                            lambda _, _result, acks, _timeouts: replies.set_result(acks),
                            struct.pack("BB", operation, 4).decode() + "late")
            (_, _, receipt), = replies.result(30)
            return receipt

        assert run_backup(cluster) == bytes(3)
        start_time = time.monotonic()
        assert request_receipt(HOLD)
        exchange_data(client, b"one")
        assert time.monotonic() - start_time >= MAX_HOLD_TIME_S
        run_rbd(ceph, cluster, "snap", "create", "--no-progress", "--snap", "late")
        assert not request_receipt(HOLD) and not request_receipt(CONFIRM)
