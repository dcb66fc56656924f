# case: DISK-114 @exclusive
"""`status` is healthy before the nodes know a voter's new address, so the next step ends leases.

The three voters move to new addresses, one after another, each by "Replace a voter" in
docs/guide/voters.md. The next one is stopped only after `status` has exited with 0. Expected: no
lease lapses, and nobody is evicted.

--silent: the old host drops its packets, and node 2 starts while each voter is down. Its attempts
to connect then have another phase than those of the other nodes.
--control: the operator waits for 3 s more after each replacement.
"""

import signal
import subprocess
import sys
import threading
import time

from harness import run_reproduction, start_thread
from voters_fixture import IS_CONTROL, VOTER_NAMES, Deployment

IS_SILENT = "--silent" in sys.argv
FILTER_TABLE = "table ip faults {\nchain input {\ntype filter hook input priority 0\n}\n}\n"


class LeaseMonitor:
    def __init__(self, cluster, node_id):
        self.client = cluster.wait_for_client(node_id)
        self.client.acquire_lock(f"row/{node_id}", "EX")
        self.longest_lapse_s, self.is_fenced = 0, False
        self.is_stopping = threading.Event()
        self.thread = start_thread(self.sample_lease)

    def sample_lease(self):
        lease_time = time.monotonic()
        while not self.is_stopping.wait(0.01) and not self.is_fenced:
            lease_ms = self.client.execute("LEASE")
            self.is_fenced = not isinstance(lease_ms, int)
            if lease_ms:
                lease_time = time.monotonic()
            else:
                self.longest_lapse_s = max(self.longest_lapse_s, time.monotonic() - lease_time)

    def stop_sampling(self):
        self.is_stopping.set()
        self.thread.join()
        return round(self.longest_lapse_s, 2), self.is_fenced


def apply_rules(text):
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def stop_voter(cluster, name):
    if IS_SILENT:
        port = cluster.addresses[name].split(":")[1]
        apply_rules("".join(f"add rule ip faults input tcp {side} {port} drop\n"
                            for side in ("sport", "dport")))
    cluster.stop_process(name, signal.SIGKILL if IS_SILENT else signal.SIGTERM)


def start_replacement(cluster, name, address):
    for path in cluster.directory.glob(f"{name}.state*"):
        path.unlink()
    new_path = cluster.config_path.with_suffix(".new")
    new_path.write_text(cluster.config_path.read_text().replace(cluster.addresses[name], address))
    new_path.rename(cluster.config_path)
    cluster.addresses[name] = address
    cluster.start_process(name)
    cluster.wait_until_healthy()
    time.sleep(3 if IS_CONTROL else 0)


def replace_with_restart(cluster, index, monitors):
    """Returns the outcome of node 2, from a replacement until 3 s after the next voter's stop."""
    name, next_name = VOTER_NAMES[index % 3], VOTER_NAMES[(index + 1) % 3]
    monitors.pop().stop_sampling()
    cluster.stop_process("node-2")
    stop_voter(cluster, name)
    time.sleep(2.1 + 0.1 * index)
    start_time = time.monotonic()
    cluster.start_process("node-2")
    monitors.append(LeaseMonitor(cluster, 2))
    time.sleep(max(0, start_time + 1.75 - time.monotonic()))
    start_replacement(cluster, name, f"127.0.0.1:{12100 + index}")
    cluster.stop_process(next_name)
    time.sleep(3)
    cluster.start_process(next_name)
    cluster.wait_until_healthy()
    return round(monitors[2].longest_lapse_s, 2), monitors[2].is_fenced


def run_scenario():
    apply_rules(FILTER_TABLE)
    with Deployment(3) as cluster:
        cluster.start_cluster()
        monitors = [LeaseMonitor(cluster, node_id) for node_id in range(3)]
        if IS_SILENT:
            outcomes = [replace_with_restart(cluster, index, monitors) for index in range(3)]
        else:
            for index, name in enumerate(VOTER_NAMES * 2):
                stop_voter(cluster, name)
                time.sleep(2.1 + 0.15 * index)
                start_replacement(cluster, name, f"127.0.0.1:{12100 + index}")
            outcomes = [monitor.stop_sampling() for monitor in monitors]
        for monitor in monitors:
            monitor.stop_sampling()
    return any(lapse_s > 0.1 or is_fenced for lapse_s, is_fenced in outcomes), (
        f"(longest lapse in s, is fenced): expected none; actual {outcomes}")


run_reproduction(run_scenario)
