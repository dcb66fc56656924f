"""The RBD back end on a real Ceph: conformance, refusals, status, backups and the demo."""

import concurrent.futures
import contextlib
import itertools
import json
import os
import re
import socket
import subprocess
import threading

import pytest
from local_ceph import OSD_NAMES, POOL_NAME

from support.cluster import BINARY, REPOSITORY, run_interlock
from support.prepared_load import Progress, Transaction, prepare_transaction, verify_transactions
from support.rbd_cluster import create_rbd_cluster, provide_ceph, start_rbd_cluster  # noqa: F401
from support.voter_cluster import VOTER_IDS
from support.voter_storage import OLDER_STORAGE, exchange_data, verify_refusal
from support.waiting import TIMEOUT, wait_until

# Debian's librbd is not instrumented.
pytestmark = [pytest.mark.release_only, pytest.mark.exclusive_cpus]

OBJECT_SIZE = 4 << 20


def run_rbd(ceph, *arguments):
    return subprocess.check_output(
        ["rbd", "--conf", ceph.config_file, "--pool", POOL_NAME, *arguments], text=True)


def get_image_name(cluster):
    return re.search(r'^rbd_image = "(.*)"$', cluster.config_file.read_text(), re.M)[1]


def make_environment(ceph):
    return os.environ | {"INTERLOCK_CEPH_CONFIG": str(ceph.config_file)}


@pytest.mark.parametrize("max_restart_count", [2, pytest.param(None, marks=pytest.mark.manual)])
def test_conformance_suites_pass(ceph, max_restart_count):
    """Every restart kills the voters. The first `max_restart_count` also kill all OSDs."""
    connection, peer = socket.socketpair()
    # The check of durable writes is first, since the restart of the OSDs matters most there.
    with connection, peer:
        process = subprocess.Popen(
            ["sh", "-c", '"$0" --gtest_filter="$1" && "$0" --gtest_filter="-$1"',
             BINARY.parent / "rbd_conformance", "*KeepsDurableWrites"],
            stdin=peer, env=make_environment(ceph))
        peer.close()
        for index, byte in enumerate(iter(lambda: connection.recv(1), b"")):
            if max_restart_count is None or index < max_restart_count:
                ceph.kill_daemons(*OSD_NAMES)
                for name in OSD_NAMES:
                    ceph.start_daemon(name)
                ceph.wait_for_redundancy()
            connection.sendall(byte)
    assert process.wait(TIMEOUT) == 0


def verify_node_is_refused(cluster, message):
    result = run_interlock("node", "--id", 0, "--config", cluster.config_file)
    assert result.returncode == 1 and message in result.stderr, result


def test_unsafe_settings_are_refused(ceph):
    with create_rbd_cluster(ceph, 1) as cluster:
        verify_node_is_refused(cluster, "`interlock format` creates it")
        cluster.start_disk()
        assert "already formatted" in cluster.run_format().stderr
        name = get_image_name(cluster)
        for change, reversal, message in (
                (("feature", "enable", name, "exclusive-lock"),
                 ("feature", "disable", name, "exclusive-lock"), "must have no exclusive-lock"),
                (("config", "image", "set", name, "rbd_cache", "true"),
                 ("config", "image", "remove", name, "rbd_cache"), "rbd_cache = false")):
            run_rbd(ceph, *change)
            verify_node_is_refused(cluster, message)
            run_rbd(ceph, *reversal)
        text = cluster.config_file.read_text()
        ceph.run_command("osd crush rule create-replicated", name="osds", root="default",
                         type="osd")
        for pool, key, value, message in (("single", "min_size", "1", "min_size = 1"),
                                          ("local", "crush_rule", "osds", "on another host")):
            ceph.run_command("osd pool create", pool=pool, pg_num=1)
            ceph.run_command("osd pool set", pool=pool, var=key, val=value)
            cluster.config_file.write_text(
                text.replace(f'rbd_pool = "{POOL_NAME}"', f'rbd_pool = "{pool}"'))
            verify_node_is_refused(cluster, message)
        for pattern, replacement, message in (
                (r"^cluster_id = .*$", 'cluster_id = "other"', "cluster_id=other"),
                (r"^\[disk\]$", '[disk]\nsize = "1GiB"', "run `rbd resize`")):
            cluster.config_file.write_text(re.sub(pattern, replacement, text, flags=re.M))
            verify_node_is_refused(cluster, message)
        cluster.config_file.write_text(text)
        cluster.start_node(0)


@pytest.mark.parametrize("is_copy_current", [False, True])
def test_joiner_refuses_a_copy_that_has_taken_the_name_of_the_image(ceph, is_copy_current):
    with create_rbd_cluster(ceph, 2) as cluster:
        cluster.start_disk()
        cluster.start_node(0)
        client, name = cluster.connect(0), get_image_name(cluster)
        exchange_data(client, b"one")
        run_rbd(ceph, "copy", "--no-progress", name, f"{POOL_NAME}/{name}-copy")
        run_rbd(ceph, "rename", name, f"{POOL_NAME}/{name}-original")
        run_rbd(ceph, "rename", f"{name}-copy", f"{POOL_NAME}/{name}")
        if not is_copy_current:
            exchange_data(client, b"two")
        verify_refusal(cluster, 1, OLDER_STORAGE)
        exchange_data(client, b"new")
        run_rbd(ceph, "rename", name, f"{POOL_NAME}/{name}-copy")
        run_rbd(ceph, "rename", f"{name}-original", f"{POOL_NAME}/{name}")
        cluster.start_node(1)
        assert exchange_data(cluster.connect(1), b"end")[0] == b"new"


def test_rollback_to_a_snapshot_is_refused(ceph):
    with start_rbd_cluster(ceph, 1) as cluster:
        snapshot = f"{get_image_name(cluster)}@old"
        run_rbd(ceph, "snap", "create", "--no-progress", snapshot)
        exchange_data(cluster.connect(0), b"one")
        cluster.kill_nodes(0)
        run_rbd(ceph, "snap", "rollback", "--no-progress", snapshot)
        verify_refusal(cluster, 0, OLDER_STORAGE)


def test_status_reports_lost_redundancy(ceph):
    def list_problems():
        return [(entry["code"], entry["message"]) for entry in cluster.get_status(10)["problems"]]

    with start_rbd_cluster(ceph, 1) as cluster:
        wait_until(lambda: list_problems() == [], "the cluster is healthy")
        ceph.kill_daemons("osd.2")
        try:
            wait_until(lambda: ("redundancy_lost", "Ceph reports: 1 osds down") in list_problems(),
                       "status reports the OSD")
        finally:
            ceph.start_daemon("osd.2")
            ceph.wait_for_redundancy()
        wait_until(lambda: list_problems() == [], "the cluster is healthy again")


def test_status_reports_paused_io(ceph):
    with start_rbd_cluster(ceph, 1) as cluster:
        ceph.run_command("osd pause")
        try:
            wait_until(lambda: "pausewr" in cluster.run_operator("status", status=None).stdout,
                       "status reports the flag")
        finally:
            ceph.run_command("osd unpause")


@contextlib.contextmanager
def write_ordered_counters(cluster):
    """Node 0 writes each number into the first object, and then node 1 into the second."""
    stop_event = threading.Event()
    clients = [cluster.connect(node_id) for node_id in (0, 1)]

    def write_number(number):
        for index, client in enumerate(clients):
            assert client.run_command("DISK.WRITE", index * OBJECT_SIZE, b"%08d" % number) == "OK"

    def write_until_stopped():
        for number in itertools.takewhile(lambda _: not stop_event.is_set(), itertools.count(2)):
            write_number(number)

    for client in clients:
        client.allow_unguarded_writes()
    write_number(1)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        future = executor.submit(write_until_stopped)
        try:
            yield
        finally:
            stop_event.set()
        future.result()


def test_backup_has_data_and_prepared_locks_of_one_instant(ceph):
    transactions = [Transaction(f"xa/{index}", [f"seat/{index}"]) for index in range(2)]
    with start_rbd_cluster(ceph, 2) as cluster:
        backup_file = cluster.directory / "backup"
        arguments = [backup_file, "--config", cluster.config_file]
        prepare_transaction(cluster.connect(0), transactions[0])
        with write_ordered_counters(cluster):
            assert run_interlock("backup", *arguments).returncode == 0
        assert run_rbd(ceph, "snap", "list", get_image_name(cluster)) == ""
        prepare_transaction(cluster.connect(1), transactions[1])
        transactions[1].progress = Progress.NEW  # As of the backup.
        incarnation = max(cluster.get_incarnations(cluster.node_ids).values())
        assert "is never overwritten" in run_interlock("restore", *arguments).stderr
        run_rbd(ceph, "rename", get_image_name(cluster), f"{POOL_NAME}/replaced")
        assert "has a membership record already" in run_interlock("restore", *arguments).stderr

        cluster.close_clients()
        cluster.kill_nodes(0, 1)
        cluster.kill_voters(*VOTER_IDS)
        for voter_id in VOTER_IDS:
            cluster.get_state_file(voter_id).unlink()
            cluster.start_voter(voter_id)
        assert "--highest-token" in run_interlock("restore", *arguments).stderr
        arguments += ["--highest-token", 0]
        with backup_file.open("r+b") as file:
            for byte, exit_status in ((b"x", 2), (b"\0", 0)):
                os.pwrite(file.fileno(), byte, 1 << 20)
                result = run_interlock("restore", *arguments)
                assert result.returncode == exit_status, result
        for node_id in cluster.node_ids:
            cluster.spawn_node(node_id)
        cluster.wait_for_members(cluster.node_ids)
        client = cluster.connect(0)
        first, second = (int(client.run_command("DISK.READ", index * OBJECT_SIZE, 8))
                         for index in (0, 1))
        assert second >= 1 and first - second in (0, 1)
        assert verify_transactions(client, transactions) == ["xa/0"]
        assert client.get_info()["incarnation"] > incarnation


@pytest.mark.parametrize("scenario", ["kill-and-pause", pytest.param(
    "cold-start", marks=pytest.mark.manual)])
def test_demo_passes(ceph, scenario):
    result = run_interlock("demo", "--json", "--duration", 1, "--scenario", scenario,
                           "--ceph-config", ceph.config_file, timeout=3 * TIMEOUT)
    assert result.returncode == 0, result
    report = json.loads(result.stdout)
    assert report["passed"] and report["confirmed_count"] > 0 and report["fault_count"] > 0


def test_sqlite_survives_kills(ceph):
    subprocess.run([REPOSITORY / "scripts/check-sqlite", "kills", "--seeds=1", "--faults=3",
                    "--nodes=2"], env=make_environment(ceph), check=True, timeout=3 * TIMEOUT)
