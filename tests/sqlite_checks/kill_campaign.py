"""Kills and pauses the processes of a sale during commits, and then audits it."""

import contextlib
import dataclasses
import itertools
import os
import pathlib
import random
import signal
import statistics
import subprocess
import sys
import time

from sqlite_checks import sale
from sqlite_checks.clusters import create_check_cluster
from sqlite_checks.report import Report
from sqlite_checks.sale_audit import audit_sale
from support.cluster import REPOSITORY
from support.waiting import TIMEOUT, wait_until

# A server is a node and its sellers. "evict" is a pause that lasts until the node is evicted.
FAULTS = [*itertools.product(["kill", "pause"], ["seller", "node", "server", "disk", "all"]),
          ("evict", "node"), ("evict", "server")]
MAX_PAUSE_DURATION = 1.0  # Seconds. It exceeds the lease period.
COMMAND = [sys.executable, "-m", "sqlite_checks"]
ENVIRONMENT = {"PYTHONPATH": str(REPOSITORY / "tests")}


class SellerExit(Exception):
    """A seller has ended without being killed."""


@dataclasses.dataclass
class SellerProcess:
    seller_id: int
    node_id: int
    record_file: pathlib.Path
    process: subprocess.Popen

    def read_commits(self):
        return sale.read_commits(self.record_file) if self.record_file.exists() else []

    def check_running(self):
        if self.process.poll() is not None:
            output = self.record_file.with_suffix(".err").read_text()
            raise SellerExit(f"status {self.process.returncode}: {output[-600:]}")

    def wait_for_next_commit(self):
        """Spins, because a commit can be shorter than a sleep."""
        deadline = time.monotonic() + TIMEOUT
        with open(self.record_file, "rb", buffering=0) as records:
            records.seek(0, os.SEEK_END)
            while b"ticket" not in records.read().rstrip().rpartition(b"\n")[2]:
                self.check_running()
                assert time.monotonic() < deadline, f"seller {self.seller_id} sends no COMMIT"
                os.sched_yield()


class Campaign:
    """Each node has one seller per database."""

    def __init__(self, cluster, seed, mode):
        self._mode = mode
        self._cluster = cluster
        self._random = random.Random(seed)
        database_count = len(sale.DATABASE_NAMES)
        self._sellers = [self._start_seller(seller_id, seller_id // database_count)
                         for seller_id in range(cluster.node_count * database_count)]

    def inject_fault(self, action, target):
        """Returns whether a COMMIT of the chosen seller was running during all of the signals."""
        seller = self._random.choice(self._sellers)
        processes = self._list_processes(target, seller)
        self.wait_for_sales()
        commit_duration = statistics.median(
            c.end_time - c.start_time for c in seller.read_commits() if c.result == "confirmed")
        seller.wait_for_next_commit()
        time.sleep(self._random.uniform(0, commit_duration))
        start_time = time.monotonic()
        send_signals(processes, signal.SIGKILL if action == "kill" else signal.SIGSTOP)
        end_time = time.monotonic()
        if action == "kill":
            self._restart_cluster_processes(processes)
            self._sellers = [self._start_seller(s.seller_id + len(self._sellers), s.node_id)
                             if s.process in processes else s for s in self._sellers]
        else:
            if action == "evict":
                self._cluster.wait_for_departure(
                    seller.node_id, self._cluster.list_other_nodes([seller.node_id])[0])
            time.sleep(self._random.uniform(0, MAX_PAUSE_DURATION))
            end_time = time.monotonic()  # The pause must have kept the COMMIT from returning.
            send_signals(processes, signal.SIGCONT)
        self.wait_for_sales()
        return any(commit.start_time < start_time and end_time < commit.end_time
                   for commit in seller.read_commits())

    def wait_for_sales(self):
        """Waits until every seller has a new confirmation."""
        start_time = time.monotonic()

        def has_new_sale(seller):
            seller.check_running()
            return any(commit.result == "confirmed" and commit.start_time > start_time
                       for commit in seller.read_commits())

        for seller in self._sellers:
            wait_until(lambda: has_new_sale(seller), f"seller {seller.seller_id} sells a ticket")

    def kill_sellers(self):
        for seller in self._sellers:
            seller.process.kill()
            seller.process.wait(TIMEOUT)

    def restart_without_sellers(self):
        """Afterwards no cache and no value block is left."""
        processes = self._list_processes("all", self._sellers[0])
        send_signals(processes, signal.SIGKILL)
        self._restart_cluster_processes(processes)

    def _list_processes(self, target, seller):
        node = self._cluster.nodes[seller.node_id]
        return {
            "seller": [seller.process],
            "node": [node],
            "server": [*(s.process for s in self._sellers if s.node_id == seller.node_id), node],
            "disk": [self._cluster.disk],
            "all": [self._cluster.disk, *(s.process for s in self._sellers),
                    *self._cluster.nodes.values()]}[target]

    def _restart_cluster_processes(self, killed_processes):
        for process in killed_processes:
            process.wait(TIMEOUT)
        if self._cluster.disk in killed_processes:
            self._cluster.start_disk()
        for node_id in self._cluster.node_ids:
            if self._cluster.nodes[node_id] in killed_processes:
                self._cluster.spawn_node(node_id)
        self._cluster.wait_for_members(self._cluster.node_ids)

    def _start_seller(self, seller_id, node_id):
        record_file = sale.get_record_file(self._cluster.directory, seller_id)
        with open(record_file.with_suffix(".err"), "wb") as error_file:
            process = subprocess.Popen(
                ["setpriv", "--pdeathsig", "KILL", *COMMAND, "sell", f"--id={seller_id}",
                 f"--socket={self._cluster.get_socket_file(node_id)}",
                 f"--records={self._cluster.directory}", f"--mode={self._mode}"],
                env=os.environ | ENVIRONMENT, stderr=error_file)
        return SellerProcess(seller_id, node_id, record_file, process)


def send_signals(processes, signal_number):
    for process in processes:
        process.send_signal(signal_number)


def run_campaign(seed, node_count, fault_count, mode):
    """Injects FAULTS in turn, and repeats each until it hits a commit."""
    report = Report()
    with (create_check_cluster(node_count, disk_size="64GiB") as cluster,
          contextlib.ExitStack() as stack):
        cluster.start()
        sale.create_databases(cluster.get_socket_file(0))
        campaign = Campaign(cluster, seed, mode)
        stack.callback(campaign.kill_sellers)
        try:
            for action, target in itertools.islice(itertools.cycle(FAULTS), fault_count):
                while not campaign.inject_fault(action, target):
                    report.counts["faults outside a commit"] += 1
                report.counts["faults in a commit"] += 1
                report.counts[f"faults in a commit: {action} {target}"] += 1
        except SellerExit as error:
            report.add_violation("seller failed", error)
        campaign.restart_without_sellers()
        report.merge_report(audit_sale(cluster.get_socket_file(0), cluster.directory))
    return report
