"""The processes of a run: the nodes with their recording clients, and the disk service."""

import contextlib
import itertools
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import IO

from .history import ATTACHED_NODE, IMAGE_NAME, SECOND, WORD_REGION_SIZE, WORDS_NAME
from .network import Network
from .sqlite_sale import SqliteSale

CLIENT_NAME = "interlock_audit_client"
DISK_SIZE = 4 << 30
IMAGE_DATA_OFFSET = 128 << 10  # The lock log follows the user data.
WAIT_TIMEOUT_SECONDS = 120
PEAK_LOAD = {"--rate": 300_000, "--sessions": 40_000, "--pages": 2_000_000}
SOURCE_DIRECTORY = Path(__file__).resolve().parents[3]

Process = subprocess.Popen[bytes]


def create_history_file(directory: Path) -> IO[bytes]:
    """Returns a new, unbuffered history with its `origin` record."""
    file = tempfile.NamedTemporaryFile(dir=directory, prefix="client-", suffix=".history",
                                       buffering=0, delete=False)
    file.write(f"origin {(time.time_ns() - time.monotonic_ns()) // 1000}\n".encode())
    return file


def end_processes(processes: list[Process], number: signal.Signals) -> None:
    for process in processes:
        process.send_signal(number)
    for process in processes:
        process.wait(WAIT_TIMEOUT_SECONDS)


class Cluster:
    """Hosts 0 to node_count - 1 are the nodes, and host node_count is the disk.

    ATTACHED_NODE is `interlock node`, with two attached clients and a socket client. Every other
    node is one client. Each node also has a SQLite seller, which is its last process.
    """

    def __init__(self, directory: Path, binary: Path, node_count: int, seed: int,
                 load: float) -> None:
        self.directory = directory
        self.binary = binary
        self.nodes = list(range(node_count))
        self.disk = node_count
        self.hosts = [self.disk, *self.nodes]
        self.network = Network()
        self.client_arguments = ["--nodes", str(node_count),
                                 "--sampling-interval", str(max(1, round(128 * load)))]
        for option, total in PEAK_LOAD.items():
            self.client_arguments += [option, str(max(1, round(total * load / node_count)))]
        self.fault_log_path = directory / "faults.jsonl"
        self.config_path = directory / "cluster.toml"
        self.processes: dict[int, list[Process]] = {}  # The node or the disk is first.
        self.client_seeds = itertools.count(seed << 16)
        self.socket_seeds = itertools.count(seed << 16)
        self.history_paths: dict[int, Path] = {}
        self.environment = {
            **os.environ, "INTERLOCK_BINARY": str(binary), "PYTHONPATH": os.pathsep.join(
                str(SOURCE_DIRECTORY / name) for name in ("tools/audit", "python", "tests"))}
        self.sale = SqliteSale(directory, self.environment)

    def is_local(self, host: int) -> bool:
        """The methods that take hosts ignore all others."""
        return True

    def select_local(self, hosts: Iterable[int]) -> list[int]:
        return list(filter(self.is_local, hosts))

    def read_clock(self) -> float:
        return time.time()

    def sleep_for(self, seconds: float) -> None:
        time.sleep(seconds)

    def sleep_until(self, unix_time: float) -> None:
        self.sleep_for(max(0, unix_time - self.read_clock()))

    def wait_until(self, predicate: Callable[[], object], description: str) -> None:
        deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
        while not predicate():
            if time.monotonic() > deadline:
                raise TimeoutError(f"waited {WAIT_TIMEOUT_SECONDS} s for {description}")
            time.sleep(0.05)

    def wait_for_other_hosts(self, max_seconds: float) -> None:
        """Waits for the steps of hosts that are not local."""

    def record_error(self, text: str) -> None:
        with create_history_file(self.directory) as history:
            history.write(f"error {time.monotonic_ns() // 1000} {text}\n".encode())

    def get_socket_file(self, node: int) -> Path:
        return self.config_path.with_name(f"node-{node}.sock")

    def create_hosts(self, time_scale: float) -> None:
        self.network.create_hosts(len(self.hosts))
        subprocess.run([self.binary, "init", "--config", self.config_path, "--disk",
                        self.network.get_address(self.disk), "--disk-size", str(DISK_SIZE),
                        "--node", ",".join(map(self.network.get_address, self.nodes))],
                       check=True, stdout=subprocess.DEVNULL)
        config = self.config_path.read_text().replace(
            "[sessions]\n", "[sessions]\nhas_recovery_handler = true\n")
        if time_scale != 1:
            config = config.replace("[timing]\n", (
                f"[timing]\nlease_period_ms = {round(300 * time_scale)}\n"
                f"suspicion_timeout_ms = {round(1000 * time_scale)}\n"))
        self.config_path.write_text(config)

    def start_hosts(self, hosts: Iterable[int]) -> None:
        for host in self.select_local(hosts):
            if host == self.disk:
                self.processes[host] = [self.start_service(host, "disk")]
                continue
            if host == ATTACHED_NODE:
                self.processes[host] = [
                    self.start_service(host, "node", "--id", str(host)), self.start_client(host),
                    self.start_socket_client(host), self.start_client(host, is_secondary=True)]
            else:
                self.processes[host] = [self.start_client(host)]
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

    def shut_down(self) -> None:
        """Every node leaves. Then the disk's host reads what they have stored."""
        end_processes([self.processes[node].pop() for node in self.select_local(self.nodes)],
                      signal.SIGKILL)
        end_processes(self.list_attached_processes(self.nodes), signal.SIGTERM)
        self.wait_for_other_hosts(4)
        self.end_hosts(self.nodes, signal.SIGTERM)
        self.wait_for_other_hosts(6)
        if self.is_local(self.disk):
            with self.config_path.with_name(IMAGE_NAME).open("rb") as image:
                image.seek(IMAGE_DATA_OFFSET + DISK_SIZE - WORD_REGION_SIZE)
                (self.directory / WORDS_NAME).write_bytes(image.read(WORD_REGION_SIZE))
            self.report_sale()
            self.end_hosts([self.disk], signal.SIGTERM)

    def report_sale(self) -> None:
        """Uses a further node on the disk's host, since each page costs several round trips."""
        config_path = self.config_path.with_name("report.toml")
        config_path.write_text(f'{self.config_path.read_text()}\n[[node]]\nid = {self.disk}\n'
                               f'address = "{self.network.get_address(self.disk)}:7400"\n')
        with open(os.devnull, "wb") as history:
            # A node without a state file starts alone only if every other one is kept out.
            for node_id in self.nodes:
                self.start_process(self.disk, [self.binary, "evict", str(node_id), "--keep-out",
                                               "--config", config_path], history).wait()
            node = self.start_process(self.disk, [
                self.binary.with_name(CLIENT_NAME), "--config", config_path, f"--id={self.disk}",
                "--sessions=1", "--rate=1", "--pages=1"], history)
        self.sale.write_report(self.get_socket_file(self.disk))
        end_processes([node], signal.SIGTERM)

    def start_client(self, node: int, is_secondary: bool = False) -> Process:
        command: list[str | Path] = [
            self.binary.with_name(CLIENT_NAME), "--id", str(node), "--fault-directory",
            self.config_path.parent, "--seed", str(next(self.client_seeds)),
            *self.client_arguments, "--config", self.config_path]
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
            return subprocess.Popen([*self.network.get_command_prefix(host), *command],
                                    env=self.environment, stdout=output or log, stderr=log)

    def signal_hosts(self, hosts: Iterable[int], number: signal.Signals) -> None:
        for host in self.select_local(hosts):
            for process in self.processes[host]:
                process.send_signal(number)

    def list_attached_processes(self, hosts: list[int]) -> list[Process]:
        return [client for host in self.select_local(hosts) for client in self.processes[host][1:]]

    def end_hosts(self, hosts: list[int], number: signal.Signals = signal.SIGKILL) -> None:
        """A node ends before its attached clients are killed, so that their locks are retained."""
        end_processes([self.processes[host][0] for host in self.select_local(hosts)], number)
        end_processes(self.list_attached_processes(hosts), signal.SIGKILL)

    def cut_power(self, hosts: Iterable[int]) -> None:
        raise NotImplementedError("a power loss needs separate machines")

    def limit_node(self, node: int, limit: Callable[[int], contextlib.AbstractContextManager[None]]
                   ) -> contextlib.AbstractContextManager[None]:
        """Applies `limit` to the process ID of `node`, unless that process has exited."""
        if not self.is_local(node) or self.processes[node][0].poll() is not None:
            return contextlib.nullcontext()
        return limit(self.processes[node][0].pid)

    def restart_attached_processes(self) -> None:
        """Kills and restarts the recovery handler and the seller of ATTACHED_NODE."""
        if not self.is_local(ATTACHED_NODE):
            return
        processes = self.processes[ATTACHED_NODE]
        end_processes([processes.pop(), processes.pop()], signal.SIGKILL)
        processes.append(self.start_client(ATTACHED_NODE, is_secondary=True))
        self.add_seller(ATTACHED_NODE)

    def run_operator_command(self, *arguments: str) -> None:
        if self.is_local(self.disk):
            status = self.start_service(self.disk, *arguments).wait(WAIT_TIMEOUT_SECONDS)
            if status != 0:
                self.record_error(f"interlock {' '.join(arguments)} has exit status {status}")

    def request_application_fault(self, name: str, seconds: float) -> Path:
        """Returns the file that a client removes when it injects the fault `name`."""
        path = self.config_path.with_name(name)
        if self.select_local(self.nodes):
            path.write_text(f"{round(seconds * SECOND)}\n")
        return path

    def find_exited_hosts(self) -> list[int]:
        return [host for host in self.select_local(self.hosts)
                if any(process.poll() is not None for process in self.processes[host])]

    def has_recent_lease(self, node: int) -> bool:
        with self.history_paths[node].open("rb") as history:
            history.seek(max(0, history.seek(0, 2) - 65536))
            times = re.findall(rb"^lease (\d+)\n", history.read(), re.MULTILINE)
        return bool(times) and time.monotonic() - int(times[-1]) / SECOND < 0.5

    def restart_exited_hosts(self) -> None:
        """Records each exit as an error."""
        for host in self.find_exited_hosts():
            statuses = [process.poll() for process in self.processes[host]]
            self.record_error(f"the processes of host {host} have exit statuses {statuses}")
            self.end_hosts([host])
            self.start_hosts([host])

    def wait_for_members(self) -> None:
        """Repairs each exit. Raises TimeoutError unless all nodes get a lease."""
        def have_leases() -> bool:
            self.restart_exited_hosts()
            return all(map(self.has_recent_lease, self.nodes))

        self.wait_until(have_leases, "every node's lease")
