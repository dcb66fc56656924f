"""A cluster whose processes are children of the test, so that it can signal and restart them."""

import os
import pathlib
import random
import re
import signal
import socket
import subprocess
import tempfile

from support.resp import RespClient
from support.waiting import TIMEOUT, wait_until

REPOSITORY = pathlib.Path(__file__).resolve().parents[2]
BINARY = pathlib.Path(
    os.environ.get("INTERLOCK_BINARY", REPOSITORY / "build/bin/interlock")).resolve()

# For tests that inject no fault: a busy machine must not look like a failed node.
TOLERANT_TIMING = "[timing]\nlease_period_ms = 5000\nsuspicion_timeout_ms = 30000\n"

CRASH_REPORT = re.compile(r"\w+Sanitizer|runtime error:|terminate called")
CRASH_SIGNALS = (signal.SIGABRT, signal.SIGSEGV, signal.SIGBUS, signal.SIGFPE, signal.SIGILL)


def run_interlock(*arguments, timeout=TIMEOUT, prefix=()):
    """Runs the binary to its end, and returns the CompletedProcess with its output as text."""
    return subprocess.run([*prefix, BINARY, *map(str, arguments)], capture_output=True, text=True,
                          timeout=timeout, check=False)


def reserve_port():
    """Returns a socket that keeps a loopback port from other clusters while a server listens on it.

    src/io/config/local_config.cpp describes the protocol.
    """
    while True:
        address = ("127.0.0.1", random.SystemRandom().randrange(12000, 32768))
        with socket.socket() as probe:
            try:
                probe.bind(address)
            except OSError:
                continue
            # From now on a server, which sets the option too, can share the port.
            probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            return probe.dup()


class Cluster:
    """A configuration for `node_count` nodes in a directory of its own. start() runs them.

    `settings` is appended to cluster.toml. `addresses` lists HOST:PORT for the disk and then each
    node; the default is free loopback ports. close() fails if a process crashed.
    """

    def __init__(self, node_count, settings="", addresses=None, binary=BINARY):
        # Not pytest's tmp_path, which can be too long for a socket address.
        self._temporary_directory = tempfile.TemporaryDirectory(prefix="interlock-")
        self.directory = pathlib.Path(self._temporary_directory.name)
        self.config_file = self.directory / "cluster.toml"
        self.config_files = {}  # By log name, for a process with a file of its own.
        self.node_count = node_count
        self.binary = binary
        self.disk = None
        self.nodes = {}  # The latest process of each node ID.
        self._processes = []
        self._clients = []
        self._ports = [] if addresses else [reserve_port() for _ in range(node_count + 1)]
        self.addresses = addresses or ["%s:%d" % port.getsockname() for port in self._ports]
        result = run_interlock("init", "--config", self.config_file, "--disk", self.addresses[0],
                               "--node", ",".join(self.addresses[1:]))
        assert result.returncode == 0, result.stderr
        self.write_settings(settings)

    def write_settings(self, settings):
        """Replaces the tables of cluster.toml that `settings` has."""
        text = self.config_file.read_text()
        for header in re.findall(r"^\[\w+\]$", settings, re.MULTILINE):
            text = re.sub(rf"^{re.escape(header)}\n(?:[^\[\n].*\n|\n)*", "", text, flags=re.M)
        self.config_file.write_text(f"{text}\n{settings}")

    def set_initial_protocol_version(self, version):
        """Call it before the first node starts. finalize_upgrade() raises the version."""
        self.config_file.write_text(
            f"initial_protocol_version = {version}\n{self.config_file.read_text()}")
        return self

    def finalize_upgrade(self):
        """Returns once every node uses this release's protocol version."""
        result = run_interlock("upgrade", "finalize", "--config", self.config_file,
                               prefix=self.get_operator_prefix())
        assert result.returncode == 0, result

    def start(self):
        self.start_disk()
        for node_id in range(self.node_count):
            self.spawn_node(node_id)
        self.wait_for_members(range(self.node_count))
        return self

    def spawn_process(self, log_name, *arguments, prefix=()):
        """Starts `interlock ARGUMENTS --config FILE`. `prefix` is a command that executes it."""
        with open(self.directory / f"{log_name}.log", "ab") as log:
            process = subprocess.Popen(
                ["setpriv", "--pdeathsig", "KILL", *prefix, self.binary, *map(str, arguments),
                 "--config", self.config_files.get(log_name, self.config_file)],
                stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        self._processes.append(process)
        return process

    def start_disk(self, prefix=()):
        self.disk = self.spawn_process("disk", "disk", prefix=prefix)
        self._wait_for_pid_file("disk", self.disk)
        return self.disk

    def spawn_node(self, node_id, prefix=()):
        self.nodes[node_id] = self.spawn_process(f"node-{node_id}", "node", "--id", node_id,
                                                 prefix=prefix)
        return self.nodes[node_id]

    def confirm_image(self):
        """Lets the nodes that have been spawned start without the stopped ones."""
        result = run_interlock("confirm-image", "--config", self.config_file, "--timeout",
                               round(TIMEOUT * 1000), prefix=self.get_operator_prefix())
        assert result.returncode == 0, result

    def get_operator_prefix(self):
        return ()

    def start_node(self, node_id, prefix=(), confirms_image=False):
        """Starts a node, and waits until it serves its socket."""
        process = self.spawn_node(node_id, prefix)
        if confirms_image:
            self.confirm_image()
        self._wait_for_pid_file(f"node-{node_id}", process)
        wait_until(lambda: self.get_info(node_id), f"node {node_id} serves its socket")
        return process

    def stop_node(self, node_id, signal_number=signal.SIGTERM):
        """Sends a signal that ends the node, and returns its exit status."""
        self.nodes[node_id].send_signal(signal_number)
        return self.nodes[node_id].wait(TIMEOUT)

    def pause_node(self, node_id):
        pause_process(self.nodes[node_id])

    def resume_node(self, node_id):
        self.nodes[node_id].send_signal(signal.SIGCONT)

    def get_socket_file(self, node_id):
        return self.directory / f"node-{node_id}.sock"

    def read_log(self, log_name):
        return (self.directory / f"{log_name}.log").read_text(errors="replace")

    def connect(self, node_id, protocol=2, is_dedicated=True):
        """Returns a new connection, which close_clients() closes."""
        client = RespClient(self.get_socket_file(node_id), is_dedicated=is_dedicated)
        self._clients.append(client)
        if protocol != 2:
            assert client.run_command("HELLO", protocol)[b"proto"] == protocol
        return client

    def close_clients(self):
        while self._clients:
            self._clients.pop().close()

    def get_info(self, node_id):
        """Returns the node's INFO fields, or {} if it does not serve its socket."""
        try:
            with RespClient(self.get_socket_file(node_id)) as client:
                return client.get_info()
        except (FileNotFoundError, ConnectionError, EOFError):
            return {}

    def wait_for_members(self, node_ids):
        """Waits until each of `node_ids` sees exactly these members, and has rebuilt."""
        expected = ",".join(map(str, sorted(node_ids)))

        def is_ready(node_id):
            self._check_running(f"node-{node_id}", self.nodes[node_id])
            info = self.get_info(node_id)
            return (str(info.get("member_ids")) == expected and info["lease_valid"]
                    and not info["rebuilding"] and not info["unrecovered"])

        wait_until(lambda: all(map(is_ready, node_ids)), f"the members are {expected}")

    def wait_for_pending_requests(self, node_id, count):
        wait_until(lambda: self.get_info(node_id)["pending_request_count"] == count,
                   f"node {node_id} has {count} pending requests")

    def close(self):
        """Stops every process, and prints the logs, which pytest shows after a failure."""
        self.close_clients()
        for process in self._processes:
            process.send_signal(signal.SIGCONT)
        # Only a node with a disk can leave gracefully, which also runs its leak check.
        has_disk = self.disk is not None and self.disk.poll() is None
        nodes = [process for process in self._processes if process is not self.disk]
        hung = stop_processes(nodes, signal.SIGTERM if has_disk else signal.SIGKILL)
        hung += stop_processes(self._processes, signal.SIGKILL)
        logs = {path.stem: self.read_log(path.stem) for path in self.directory.glob("*.log")}
        for name, text in sorted(logs.items()):
            print(f"--- {name}.log\n{text[-20000:]}")
        for port in self._ports:
            port.close()
        self._temporary_directory.cleanup()
        crashed = [p.args for p in self._processes if -p.returncode in CRASH_SIGNALS]
        reports = "".join(f"\n{name}: {text[match.start():][:6000]}" for name, text in logs.items()
                          if (match := CRASH_REPORT.search(text)))
        assert not (hung or crashed or reports), f"{hung=} {crashed=} reports:{reports}"

    def _check_running(self, log_name, process):
        assert process.poll() is None, f"{log_name} exited: {self.read_log(log_name)}"

    def _wait_for_pid_file(self, name, process):
        def has_pid_file():
            self._check_running(name, process)
            pid_file = self.directory / f"{name}.pid"
            return pid_file.exists() and int(pid_file.read_text()) == process.pid

        wait_until(has_pid_file, f"{name} has written its PID file")


def get_resident_size(process):
    status = pathlib.Path(f"/proc/{process.pid}/status").read_text()
    return int(re.search(r"VmRSS:\s+(\d+) kB", status)[1]) * 1024


def pause_process(process):
    """Sends SIGSTOP, and waits until every thread has stopped."""
    process.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)


def stop_processes(processes, signal_number):
    """Returns the command lines of the processes that the signal did not end within TIMEOUT."""
    for process in processes:
        process.send_signal(signal_number)
    hung = []
    for process in processes:
        try:
            process.wait(TIMEOUT)
        except subprocess.TimeoutExpired:
            hung.append(process.args)
    return hung
