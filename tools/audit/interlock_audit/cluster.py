"""The processes of a one-host run: the nodes with their recording clients, and the disk service."""

import itertools
import os
import re
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import IO

from . import network
from .collector import create_history_file
from .history import SECOND
from .sqlite_sale import SqliteSale

WAIT_TIMEOUT_SECONDS = 120
# This node is `interlock node`, with two attached clients and a socket client. Every other node is
# one client. Each node also has a SQLite seller, which is its last process.
ATTACHED_NODE = 0
SOURCE_DIRECTORY = Path(__file__).resolve().parents[3]

Process = subprocess.Popen[bytes]


def wait_until(predicate: Callable[[], object], description: str) -> None:
    deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {WAIT_TIMEOUT_SECONDS} s for {description}")
        time.sleep(0.05)


def end_processes(processes: list[Process], number: signal.Signals) -> None:
    for process in processes:
        process.send_signal(number)
    for process in processes:
        process.wait(WAIT_TIMEOUT_SECONDS)


class Cluster:
    """Hosts 0 to node_count - 1 are the nodes, and host node_count is the disk."""

    def __init__(self, directory: Path, binary: Path, node_count: int, seed: int,
                 client_arguments: list[str]) -> None:
        self.directory = directory
        self.binary = binary
        self.nodes = list(range(node_count))
        self.disk = node_count
        self.client_arguments = client_arguments
        self.config_path = directory / "cluster.toml"
        self.processes: dict[int, list[Process]] = {}  # The node or the disk is first.
        self.client_seeds = itertools.count(seed << 16)
        self.socket_seeds = itertools.count(seed << 16)
        self.history_paths: dict[int, Path] = {}
        self.environment = {
            **os.environ, "INTERLOCK_BINARY": str(binary), "PYTHONPATH": os.pathsep.join(
                str(SOURCE_DIRECTORY / name) for name in ("tools/audit", "python", "tests"))}
        self.sale = SqliteSale(directory, self.environment)
        self.is_selling = False

    def get_socket_file(self, node: int) -> Path:
        return self.directory / f"node-{node}.sock"

    def create_hosts(self, time_scale: float) -> None:
        network.create_network(self.disk + 1)
        subprocess.run([self.binary, "init", "--config", self.config_path, "--disk",
                        network.get_address(self.disk), "--disk-size", "4GiB", "--node",
                        ",".join(map(network.get_address, self.nodes))],
                       check=True, stdout=subprocess.DEVNULL)
        timing = (f"[timing]\nlease_period_ms = {round(300 * time_scale)}\n"
                  f"suspicion_timeout_ms = {round(1000 * time_scale)}\n")
        if time_scale != 1:
            self.config_path.write_text(self.config_path.read_text().replace("[timing]\n", timing))

    def start_hosts(self, hosts: Iterable[int]) -> None:
        for host in hosts:
            if host == self.disk:
                self.processes[host] = [self.start_service(host, "disk")]
                continue
            if host == ATTACHED_NODE:
                self.processes[host] = [
                    self.start_service(host, "node", "--id", str(host)), self.start_client(host),
                    self.start_socket_client(host), self.start_client(host, is_secondary=True)]
            else:
                self.processes[host] = [self.start_client(host)]
            if self.is_selling:
                self.add_seller(host)

    def start_service(self, host: int, *arguments: str) -> Process:
        return self.start_process(host, [self.binary, *arguments, "--config", self.config_path])

    def start_socket_client(self, node: int) -> Process:
        with create_history_file(self.directory) as history:
            return self.start_process(
                node, [sys.executable, "-m", "interlock_audit.socket_client", "--socket",
                       self.get_socket_file(node), "--seed", str(next(self.socket_seeds))], history)

    def add_seller(self, node: int) -> None:
        command = self.sale.build_seller_command(self.get_socket_file(node))
        self.processes[node].append(self.start_process(node, command))

    def start_sale(self) -> None:
        self.sale.create_databases(self.get_socket_file(ATTACHED_NODE))
        self.is_selling = True
        for node in self.nodes:
            self.add_seller(node)

    def end_sale(self) -> None:
        end_processes([self.processes[node].pop() for node in self.nodes], signal.SIGKILL)
        self.is_selling = False
        self.sale.write_report(self.get_socket_file(ATTACHED_NODE))

    def start_client(self, node: int, is_secondary: bool = False) -> Process:
        command: list[str | Path] = [
            self.binary.with_name("interlock_audit_client"), "--id", str(node), "--fault-directory",
            self.directory, "--seed", str(next(self.client_seeds)), *self.client_arguments,
            "--config", self.config_path]
        if node == ATTACHED_NODE:
            command += ["--attach", self.get_socket_file(node)]
        with create_history_file(self.directory) as history:
            if is_secondary:
                command.append("--secondary")
            else:
                self.history_paths[node] = Path(history.name)
            return self.start_process(node, command, history)

    def start_process(self, host: int, command: list[str | Path],
                      output: IO[bytes] | None = None) -> Process:
        with (self.directory / f"host-{host}.log").open("ab") as log:
            return subprocess.Popen([*network.get_command_prefix(host), *command],
                                    env=self.environment, stdout=output or log, stderr=log)

    def signal_hosts(self, hosts: Iterable[int], number: signal.Signals) -> None:
        for host in hosts:
            for process in self.processes[host]:
                process.send_signal(number)

    def end_hosts(self, hosts: list[int], number: signal.Signals = signal.SIGKILL) -> None:
        """A node dies before its attached clients, so that their locks are retained."""
        groups = [[self.processes[host][0] for host in hosts],
                  [client for host in hosts for client in self.processes[host][1:]]]
        for group in groups if number == signal.SIGKILL else groups[::-1]:
            end_processes(group, number)

    def restart_attached_processes(self) -> None:
        """Kills and restarts the secondary client and the seller of ATTACHED_NODE."""
        processes = self.processes[ATTACHED_NODE]
        end_processes([processes.pop(), processes.pop()], signal.SIGKILL)
        processes.append(self.start_client(ATTACHED_NODE, is_secondary=True))
        self.add_seller(ATTACHED_NODE)

    def run_operator_command(self, *arguments: str) -> None:
        """Raises CalledProcessError if the command fails."""
        with (self.directory / "operator.log").open("ab") as log:
            subprocess.run([*network.get_command_prefix(self.disk), self.binary, *arguments,
                            "--config", self.config_path], stdout=log, stderr=log, check=True,
                           timeout=WAIT_TIMEOUT_SECONDS)

    def request_application_fault(self, name: str, seconds: float) -> Path:
        """Returns the file that a client removes when it injects the fault `name`."""
        path = self.directory / name
        path.write_text(f"{round(seconds * SECOND)}\n")
        return path

    def find_exited_nodes(self) -> list[int]:
        return [node for node in self.nodes if self.processes[node][0].poll() is not None]

    def has_recent_lease(self, node: int) -> bool:
        with self.history_paths[node].open("rb") as history:
            history.seek(max(0, history.seek(0, 2) - 65536))
            times = re.findall(rb"^lease (\d+)\n", history.read(), re.MULTILINE)
        return bool(times) and time.monotonic() - int(times[-1]) / SECOND < 0.5

    def wait_for_members(self) -> None:
        """Raises TimeoutError unless all nodes get a lease. Raises if a process has exited."""
        def has_all_members() -> bool:
            for process in itertools.chain(*self.processes.values()):
                if process.poll() is not None:
                    raise subprocess.CalledProcessError(process.returncode, process.args)
            return all(map(self.has_recent_lease, self.nodes))

        wait_until(has_all_members, "a lease on every node")
