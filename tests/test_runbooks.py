"""Runs the commands of docs/guide/operations.md as they are printed."""

import contextlib
import json
import pathlib
import shutil

import pytest

from support.runbook_hosts import RunbookHosts, read_runbooks
from support.waiting import wait_until


def wait_for_health(hosts):
    def is_healthy():
        report = json.loads(hosts.run_script("db0", "interlock status --json || true"))
        return report["is_healthy"] and len(report["members"]) == len(hosts.node_hosts)

    wait_until(is_healthy, "the cluster is healthy")


def exchange_data(hosts, value, node_id=1):
    """Writes `value` under a lock, whose fencing token must rise. Returns the previous value."""
    wait_for_health(hosts)
    with hosts.connect(node_id) as client:
        token = client.run_command("LOCK.TOKEN", client.acquire_lock("row", "EX"))
        assert token > hosts.token
        hosts.token = token
        previous_value = client.run_command("DISK.READ", 0, len(value))
        assert client.run_command("DISK.WRITE", 0, value, "row") == "OK"
        return previous_value


@contextlib.contextmanager
def check_lock_survival(hosts, node_id):
    with hosts.connect(node_id) as holder:
        lock_id = holder.acquire_lock(f"held/{node_id}", "EX")
        yield
        wait_for_health(hosts)
        assert holder.run_command("LOCK.TOKEN", lock_id) > 0


def prepare_host(hosts, name):
    hosts.active_hosts.append(name)
    hosts.run_section("Prepare a new host")


@pytest.fixture(name="hosts")
def install_cluster():
    """Each procedure must end with a healthy cluster that has the data."""
    with contextlib.ExitStack() as stack:
        hosts = RunbookHosts(stack)
        hosts.token = 0
        hosts.run_section("Install on real hosts")
        exchange_data(hosts, b"sold")
        yield hosts
        assert exchange_data(hosts, b"free", max(hosts.node_hosts)) == b"sold"


def test_every_printed_command_runs():
    for title, script in read_runbooks().items():
        assert f'run_section("{title}")' in pathlib.Path(__file__).read_text()
        assert script.startswith("# On ")


def test_other_user_reaches_the_socket(hosts):
    hosts.run_section("Run the database as another user")
    wait_for_health(hosts)
    assert hosts.run_script("db0", "setpriv --reuid postgres --regid postgres --init-groups "
                            "redis-cli -s /var/lib/interlock/node-0.sock PING") == "PONG\n"


def test_node_is_added_drained_evicted_and_removed(hosts):
    with check_lock_survival(hosts, 0):
        prepare_host(hosts, "db3")
        hosts.run_section("Add a node")
        hosts.node_hosts[3] = "db3"
        assert exchange_data(hosts, b"sold", 3) == b"sold"
        with check_lock_survival(hosts, 2):
            hosts.run_section("Drain a node")
        hosts.run_section("Evict a node")
        wait_for_health(hosts)
        del hosts.node_hosts[3]
        hosts.run_section("Remove a node")
    with check_lock_survival(hosts, 1):
        hosts.run_section("Add a node")
        hosts.node_hosts[3] = "db3"


def test_rolling_restart_ends_after_a_host_was_replaced(hosts):
    with check_lock_survival(hosts, 0):
        prepare_host(hosts, "db3")
        hosts.run_section("Replace a node's host")
        hosts.node_hosts[2] = "db3"
    hosts.run_section("Upgrade")


def test_node_is_stopped(hosts):
    with check_lock_survival(hosts, 0):
        hosts.run_section("Stop a node")
        hosts.run_script("db2", "systemctl start interlock-node@2")
        wait_for_health(hosts)
        # The unit runs the command too.
        assert "Node 1 is safe to stop" in hosts.run_script(
            "db1", "systemctl restart interlock-node@1")


def test_upgrade_with_a_full_stop(hosts):
    hosts.run_section("Upgrade with a full stop")


def test_cluster_starts_without_a_node(hosts):
    for name in ("db0", "db1", "db2"):
        hosts.kill_services(name)
    hosts.run_script("db0", "systemctl start interlock-node@0")
    hosts.run_section("Start without a node")
    wait_until(lambda: json.loads(hosts.run_script("db0", "interlock status --json || true"))[
        "members"] == [0], "node 0 has evicted the others")
    for node_id in (1, 2):
        hosts.run_script(f"db{node_id}", f"systemctl start interlock-node@{node_id}")


def test_key_is_rotated_and_replaced(hosts):
    def read_key():
        [key] = {path.read_text() for path in key_files}
        assert len(key.splitlines()) == 1
        return key

    key_files = [hosts.get_path(name, "/etc/interlock/cluster.key") for name in hosts.active_hosts]
    keys = {read_key()}
    with check_lock_survival(hosts, 0):
        hosts.run_section("Rotate the key")
        keys.add(read_key())
        for path in key_files:
            path.unlink()
        hosts.run_section("Replace a lost key")
    assert len(keys | {read_key()}) == 3


def test_backup_is_restored_in_place_and_on_a_new_host(hosts):
    hosts.run_section("Back up and restore")
    exchange_data(hosts, b"lost")
    hosts.kill_services("san")
    hosts.active_hosts.remove("san")
    shutil.rmtree(hosts.get_path("san", "/var/lib"))
    prepare_host(hosts, "san2")
    hosts.run_section("Recover from the loss of the disk's host")


def test_disk_is_moved(hosts):
    prepare_host(hosts, "san2")
    hosts.run_section("Move the disk")


def test_root_accepts_an_image_that_it_has_copied(hosts):
    hosts.run_script("san", """
        systemctl stop interlock-disk
        mv /var/lib/interlock /srv
        mkdir /var/lib/interlock
        chown interlock /var/lib/interlock
        cp /srv/interlock/disk.img /var/lib/interlock
        interlock accept-image
        systemctl start interlock-disk""")
