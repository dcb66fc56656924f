"""A cluster with three voters, whose nodes share a local file."""

import contextlib
import http.client
import json
import os
import signal
import subprocess

import pytest

from support.cluster import pause_process, reserve_port, run_interlock, stop_processes
from support.fault_cluster import DISK, FAULT_TIMING, FaultCluster
from support.namespaces import NODE_PORT, Network
from support.operator_commands import run_operator
from support.waiting import TIMEOUT, wait_until

VOTER_IDS = (0, 1, 2)
LOCAL_DISK = '[disk]\nbackend = "local"\ndevice_file = "disk.dev"\n'


def get_voter_name(voter_id):
    """Returns the name of the voter's host, and the stem of its files."""
    return f"voter-{voter_id}"


class VoterCluster(FaultCluster):
    """With `network`, the operator commands run on the host DISK, which has no process."""

    def __init__(self, node_count, settings=FAULT_TIMING, network=None, disk_table=LOCAL_DISK):
        super().__init__(node_count, "", None, addresses=network and [
            f"{network.get_ip_address(host)}:{NODE_PORT}" for host in (DISK, *range(node_count))])
        self.network = network
        self.voters = {}  # The latest process of each voter ID.
        self.voter_addresses = [
            f"{network.get_ip_address(get_voter_name(voter_id))}:{NODE_PORT}" if network
            else self.reserve_address() for voter_id in VOTER_IDS]
        self._metrics_addresses = [self.reserve_address() for _ in VOTER_IDS]
        self.write_settings(disk_table + settings + "".join(
            f'[[voter]]\nid = {voter_id}\naddress = "{address}"\n'
            f'metrics_address = "{self._metrics_addresses[voter_id]}"\n'
            for voter_id, address in enumerate(self.voter_addresses)))

    def reserve_address(self):
        self._ports.append(reserve_port())
        return "%s:%d" % self._ports[-1].getsockname()

    def start_disk(self, prefix=()):
        for voter_id in VOTER_IDS:
            self.start_voter(voter_id)
        result = self.run_format()
        assert result.returncode == 0, result
        self.initial_states = [self.get_state_file(index).read_bytes() for index in VOTER_IDS]

    def run_operator(self, *arguments, **options):
        return run_operator(self, *arguments, prefix=self.get_operator_prefix(), **options)

    def run_format(self, *options):
        return run_interlock("format", "--config", self.config_file, *options,
                             prefix=self.get_operator_prefix())

    def start_voter(self, voter_id, prefix=()):
        name = get_voter_name(voter_id)
        self.voters[voter_id] = self.spawn_process(name, "voter", "--id", voter_id,
                                                   prefix=self._get_host_prefix(name) + prefix)
        self._wait_for_pid_file(name, self.voters[voter_id])

    def kill_voters(self, *voter_ids):
        assert stop_processes([self.voters[index] for index in voter_ids], signal.SIGKILL) == []

    def pause_voter(self, voter_id):
        pause_process(self.voters[voter_id])

    def resume_voter(self, voter_id):
        self.voters[voter_id].send_signal(signal.SIGCONT)

    def get_state_file(self, voter_id):
        return self.directory / f"{get_voter_name(voter_id)}.state"

    def read_voter_metrics(self, voter_id):
        connection = http.client.HTTPConnection(self._metrics_addresses[voter_id], timeout=TIMEOUT)
        with contextlib.closing(connection):
            connection.request("GET", "/metrics")
            return connection.getresponse().read().decode("ascii")

    def get_status(self, timeout=1):
        result = self.run_operator("status", "--json", status=None, timeout=timeout)
        return json.loads(result.stdout)

    def wait_for_voter_states(self, *states):
        def find_report():
            report = self.get_status()
            return tuple(voter["state"] for voter in report["voters"]) == states and report

        return wait_until(find_report, f"the voters' states are {states}")

    def wait_for_redundancy(self):
        return self.wait_for_voter_states(*["voting"] * len(VOTER_IDS))

    def close(self):
        """The nodes leave before the voters stop, so that both run their leak checks."""
        self.close_clients()
        for process in self._processes:
            process.send_signal(signal.SIGCONT)
        has_voters = all(voter.poll() is None for voter in self.voters.values())
        hung = stop_processes(self.nodes.values(), signal.SIGTERM if has_voters else signal.SIGKILL)
        hung += stop_processes(self.voters.values(), signal.SIGTERM)
        super().close()
        assert hung == [], f"no exit within {TIMEOUT} s"


@contextlib.contextmanager
def create_voter_cluster(node_count, settings=FAULT_TIMING, has_network=False, **options):
    """Yields a VoterCluster that has not started."""
    with contextlib.ExitStack() as stack:
        host_names = [DISK, *range(node_count), *map(get_voter_name, VOTER_IDS)]
        network = Network(stack, host_names) if has_network else None
        yield stack.enter_context(
            contextlib.closing(VoterCluster(node_count, settings, network, **options)))


@contextlib.contextmanager
def start_voter_cluster(*arguments, **options):
    with create_voter_cluster(*arguments, **options) as cluster:
        yield cluster.start()


@contextlib.contextmanager
def attach_loop_device(backing_file):
    backing_file.touch()
    os.truncate(backing_file, 3 << 30)
    result = subprocess.run(["losetup", "--find", "--show", backing_file], capture_output=True,
                            text=True, check=False)
    if result.returncode != 0:
        pytest.skip(f"no loop device: {result.stderr.strip()}")
    try:
        yield result.stdout.strip()
    finally:
        subprocess.run(["losetup", "--detach", result.stdout.strip()], check=True)
