"""Takes a loaded cluster to the working tree's release, back, and forward for good."""

import contextlib
import itertools
import json
import os
import pathlib
import signal
import subprocess
import sys

import pytest

from support.cluster import stop_processes
from support.counter_load import CounterLoad
from support.fault_cluster import create_fault_cluster
from support.prepared_load import PreparedLoad, verify_transactions
from support.voter_cluster import VOTER_IDS, create_voter_cluster
from support.waiting import TIMEOUT, wait_until
from upgrade.releases import NEW, OLD

# Busy hosts must cause no eviction. A killed node is noticed by its refused connections.
TIMING = """[timing]
lease_period_ms = 1000
renewal_interval_ms = 100
suspicion_timeout_ms = 5000
"""
REPORTS = [["status"], ["locks"], ["waits"], ["waits", "--since", "1m"], ["blockers"],
           ["deadlocks"], ["events"], ["prepared"], ["purge", "--prefix", "orphan/"],
           ["top", "--interval", "100"]]

HAS_NEW_LAYOUT = NEW.get_session_layout() != OLD.get_session_layout()

probe_numbers = itertools.count()


class MixedCluster:
    """Restarts the processes of `cluster` with either release, and checks the load each time."""

    def __init__(self, cluster, counter_load, prepared_load):
        self.cluster = cluster
        self.has_voters = hasattr(cluster, "voters")
        self.node_releases = dict.fromkeys(cluster.node_ids, OLD)
        self._counter_load = counter_load
        self._prepared_load = prepared_load

    def restart_services(self, release):
        self.cluster.binary = release.binary
        if not self.has_voters:
            assert stop_processes([self.cluster.disk], signal.SIGTERM) == []
            self.cluster.start_disk()
            # A disk operation that the restart interrupts may fail.
            self._verify_progress(excused_ids=self.cluster.node_ids)
        for voter_id in VOTER_IDS if self.has_voters else ():
            NEW.run_operator(self.cluster, "quiesce", "--voter", voter_id)
            assert stop_processes([self.cluster.voters[voter_id]], signal.SIGTERM) == []
            self.cluster.start_voter(voter_id)
            self.cluster.wait_for_redundancy()
            self._verify_progress()

    def restart_node(self, node_id, release, is_crash=False):
        if is_crash:
            self.cluster.kill_nodes(node_id)
            self.cluster.wait_for_members(self.cluster.list_other_nodes([node_id]))
        else:
            # A node that has rejoined after a crash is demoted for a while.
            result = NEW.run_operator(self.cluster, "quiesce", node_id, "--force")
            assert "is safe to stop" in result.stdout
            assert self.cluster.stop_node(node_id) == 0
        self.cluster.binary = release.binary
        self.node_releases[node_id] = release
        self.cluster.start_node(node_id)
        self.cluster.wait_for_members(self.cluster.node_ids)
        self._verify_progress(excused_ids=[node_id])

    def get_upgrade_status(self):
        return json.loads(
            NEW.run_operator(self.cluster, "upgrade", "status", "--json", status=None).stdout)

    def _verify_progress(self, excused_ids=()):
        self._counter_load.wait_for_commits(self.cluster.node_ids)
        self._prepared_load.wait_for_ends(5)
        for node_id in self.cluster.node_ids:
            errors = self._counter_load.take_errors(node_id)
            assert node_id in excused_ids or errors == [], f"transactions failed on node {node_id}"


@contextlib.contextmanager
def start_attached_probe(release, cluster, node_id):
    """Yields a function that makes the process run its calls, and returns its verdict."""
    with subprocess.Popen([release.binary.with_name("attached_probe"),
                           cluster.get_socket_file(node_id), f"probe-{next(probe_numbers)}-"],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as process:
        def run_calls():
            with contextlib.suppress(BrokenPipeError):
                process.stdin.write(b"\n")
            return process.stdout.readline().decode().strip()

        yield run_calls


def verify_clients(mixed, node_id):
    for release in (OLD, NEW):
        subprocess.run([sys.executable, pathlib.Path(__file__).with_name("python_probe.py"),
                        mixed.cluster.get_socket_file(node_id), f"probe-{next(probe_numbers)}-"],
                       env={**os.environ, "PYTHONPATH": release.source_directory / "python"},
                       timeout=TIMEOUT, check=True)
        with start_attached_probe(release, mixed.cluster, node_id) as run_calls:
            if HAS_NEW_LAYOUT and release is NEW and mixed.node_releases[node_id] is OLD:
                assert run_calls().endswith("upgrade the node first")
            else:
                assert run_calls() == "ok"


def verify_commands(mixed, tmp_path):
    for release in (OLD, NEW):
        client = mixed.cluster.connect(0)
        client.acquire_lock("orphan/row", "EX", "PERSISTENT")
        assert client.run_command("TXN.END", "ORPHAN") == 1
        for arguments in REPORTS:
            result = release.run_operator(mixed.cluster, *arguments, "--json", "--timeout", 10_000)
            assert not json.loads(result.stdout).get("unanswered_nodes"), result
        if not mixed.has_voters:
            release.run_operator(mixed.cluster, "backup", tmp_path / f"{next(probe_numbers)}.bak")


def verify_interventions(release, cluster, node_id):
    client = cluster.connect(node_id)
    client.acquire_lock("intervention", "EX")
    assert client.run_command("TXN.PREPARE", "intervention") == "OK"
    transaction_id = client.run_command("TXN.ID").decode()
    release.run_operator(cluster, "abort", transaction_id)
    release.run_operator(cluster, "terminate", transaction_id)
    # This command attaches.
    arguments = ["adopt-prepared", "intervention", "--socket", cluster.get_socket_file(node_id),
                 "--", "true"]
    if HAS_NEW_LAYOUT and release is NEW:
        assert "upgrade the node first" in NEW.run_program(*arguments).stderr
    wait_until(lambda: OLD.run_program(*arguments).returncode == 0, "the command adopts the locks")
    release.run_operator(cluster, "end-prepared", "intervention")
    release.run_operator(cluster, "admit", node_id)


def verify_mixed_status(mixed):
    assert "restart nodes 1, 2 with" in NEW.run_operator(
        mixed.cluster, "upgrade", "finalize", status=1).stderr
    with start_attached_probe(OLD, mixed.cluster, 0) as run_calls:
        assert run_calls() == "ok"
        status = mixed.get_upgrade_status()
    assert {service["release"] for service in status["services"]} == {NEW.get_version()}
    assert [node["release"] for node in status["nodes"]] == [
        release.get_version() for release in mixed.node_releases.values()]
    assert [(group["is_current"], group["process_count"])
            for group in status["nodes"][0]["attached_processes"]] == [(not HAS_NEW_LAYOUT, 1)]
    assert not json.loads(OLD.run_operator(
        mixed.cluster, "upgrade", "status", "--json").stdout)["blockers"]
    # Each release's commands act on a node of the other release.
    for release, node_id in ((OLD, 0), (NEW, 1)):
        release.run_operator(mixed.cluster, "drain", node_id)
        release.run_operator(mixed.cluster, "undrain", node_id)
        verify_interventions(release, mixed.cluster, node_id)


def upgrade_and_roll_back(mixed, tmp_path):
    status = mixed.get_upgrade_status()
    assert {service["release"] for service in status["services"]} == {OLD.get_version()}
    assert len(status["blockers"]) == len(status["services"]) + 1
    mixed.restart_services(NEW)
    mixed.restart_node(0, NEW)
    verify_mixed_status(mixed)
    verify_commands(mixed, tmp_path)
    verify_clients(mixed, 0)
    verify_clients(mixed, 1)
    # Node 1 is the oldest member, which writes the lock log. Each release takes that role over
    # from the other, after a crash and after a leave.
    mixed.restart_node(1, NEW, is_crash=True)
    mixed.restart_node(2, NEW)
    assert mixed.get_upgrade_status()["blockers"] == []
    mixed.restart_node(2, OLD)
    mixed.restart_node(0, OLD)
    mixed.restart_node(1, OLD, is_crash=True)
    mixed.restart_services(OLD)


def upgrade_and_finalize(mixed, tmp_path):
    cluster = mixed.cluster
    # This time the nodes precede the services.
    for node_id in cluster.node_ids:
        mixed.restart_node(node_id, NEW)
    NEW.run_operator(cluster, "upgrade", "finalize", status=1)
    mixed.restart_services(NEW)
    with start_attached_probe(OLD, cluster, 0) as run_calls:
        assert run_calls() == "ok"
        NEW.run_operator(cluster, "upgrade", "finalize")
        assert run_calls() == "ok"
    assert mixed.get_upgrade_status()["is_finalized"]
    verify_commands(mixed, tmp_path)
    verify_clients(mixed, 0)


def verify_refused_rollback(cluster):
    assert cluster.stop_node(2) == 0
    cluster.binary = OLD.binary
    process = cluster.spawn_node(2)
    wait_until(lambda: "install a later release" in cluster.read_log("node-2"),
               "node 2 refuses to join")
    assert stop_processes([process], signal.SIGTERM) == []
    cluster.wait_for_members([0, 1])


@pytest.mark.parametrize("create_mixed_cluster, protocol_version", [
    (create_fault_cluster, 8), (create_voter_cluster, 8), (create_fault_cluster, 7),
], ids=["disk", "voters", "unfinalized"])
def test_upgrade_rollback_and_finalization(create_mixed_cluster, protocol_version, tmp_path):
    with create_mixed_cluster(3, TIMING) as cluster:
        cluster.set_initial_protocol_version(protocol_version).start()
        prepared_load = PreparedLoad(cluster, seed=1)
        with CounterLoad(cluster) as counter_load, prepared_load.run_sessions():
            mixed = MixedCluster(cluster, counter_load, prepared_load)
            upgrade_and_roll_back(mixed, tmp_path)
            upgrade_and_finalize(mixed, tmp_path)
            counter_load.verify(cluster.node_ids)
        verify_refused_rollback(cluster)
        assert verify_transactions(cluster.connect(0), prepared_load.transactions)
