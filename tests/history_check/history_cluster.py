"""The processes and network namespaces of the history check."""

import itertools
import json
import os
import secrets
import subprocess
import time
from pathlib import Path

DISK_HOST = 100
DELAY_TABLE = 77


def get_address(host):
    return f"10.77.{host}.2"


def run_ip_commands(commands, prefix=()):
    subprocess.run(
        [*prefix, "ip", "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True
    )


def wait_until(predicate, timeout_s):
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.02)
    return True


class Cluster:
    """Embedded nodes, servers, their clients and the disk. This namespace routes between them."""

    def __init__(self, arguments, directory):
        self.arguments, self.directory = arguments, directory
        self.binary = arguments.program_directory.absolute() / "interlock"
        self.node_ids = list(range(arguments.nodes))
        self.children, self.namespace_holders, self.nodes, self.attached_processes = [], {}, {}, {}
        self.unexpected_exits, self.process_numbers = [], itertools.count(1)
        self.server_ids = self.node_ids[arguments.nodes - arguments.servers:]
        self.handlers = {}
        self.config_path = directory / "cluster.toml"
        self.fault_log = open(directory / "faults.txt", "w", buffering=1)

    def record_fault(self, kind, target, start_ns=None):
        self.fault_log.write(
            f"{kind} {target} {start_ns or time.monotonic_ns()} {time.monotonic_ns()}\n"
        )

    def start_process(self, log_name, *command, stdin=subprocess.DEVNULL):
        with open(self.directory / f"{log_name}.log", "ab") as log:
            process = subprocess.Popen(
                list(map(str, command)), cwd=self.directory, stdin=stdin, stdout=log, stderr=log
            )
        self.children.append(process)
        return process

    def get_namespace_prefix(self, host):
        return ["nsenter", f"--net=/proc/{self.namespace_holders[host].pid}/ns/net"]

    def create_network(self):
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        self.delay_line = self.start_process(
            "network", self.binary.with_name("history_delay_line"), "delay", stdin=subprocess.PIPE
        )
        assert wait_until(
            lambda: "delay:" in Path("/proc/self/net/dev").read_text(), 10
        ), "the TUN device is missing"
        for interface in ("all", "delay"):
            Path(f"/proc/sys/net/ipv4/conf/{interface}/rp_filter").write_text("0")
        run_ip_commands(
            [
                "link set lo up",
                "link set delay txqueuelen 10000 up",
                f"route add default dev delay table {DELAY_TABLE}",
                "rule add priority 32100 iif delay lookup main",
            ]
        )
        for host in (DISK_HOST, *self.node_ids):
            holder = self.namespace_holders[host] = self.start_process(
                "network", "unshare", "--net", "sleep", "infinity"
            )
            assert wait_until(
                lambda: os.readlink(f"/proc/{holder.pid}/ns/net")
                != os.readlink("/proc/self/ns/net"),
                10,
            ), f"host={host} has no namespace"
            run_ip_commands(
                [
                    f"link add host{host} type veth peer name uplink netns {holder.pid}",
                    f"address add 10.77.{host}.1/24 dev host{host}",
                    f"link set host{host} up",
                ]
            )
            run_ip_commands(
                [
                    "link set lo up",
                    f"address add {get_address(host)}/24 dev uplink",
                    "link set uplink up",
                    f"route add default via 10.77.{host}.1",
                ],
                self.get_namespace_prefix(host),
            )

    def start_disk(self):
        self.disk = self.start_process(
            "disk",
            *self.get_namespace_prefix(DISK_HOST),
            self.binary,
            "disk",
            "--config",
            self.config_path,
        )

    def start_recorder(self, role, node_id):
        arguments, process_number = self.arguments, next(self.process_numbers)
        process = self.start_process(
            f"{role}-{node_id}",
            *self.get_namespace_prefix(node_id),
            self.binary.with_name("history_recorder"),
            role,
            self.config_path if role == "node" else self.directory / f"node-{node_id}.sock",
            node_id,
            arguments.nodes,
            self.directory,
            arguments.handler_ms,
            arguments.ballast_locks,
            arguments.contended_sessions,
            arguments.think_us,
            process_number,
        )
        process.number = process_number
        return process

    def start_node(self, node_id):
        if node_id not in self.server_ids:
            self.nodes[node_id] = self.start_recorder("node", node_id)
            return
        self.nodes[node_id] = self.start_process(
            f"node-{node_id}",
            *self.get_namespace_prefix(node_id),
            self.binary,
            "node",
            "--config",
            self.config_path,
            "--id",
            node_id,
        )
        if node_id not in self.handlers:
            self.handlers[node_id] = self.start_recorder("handler", node_id)

    def list_main_processes(self):
        return [self.handlers.get(node_id) or self.nodes[node_id] for node_id in self.node_ids]

    def start_all(self):
        self.create_network()
        key_path = self.directory / "cluster.key"
        key_path.write_text(f"key-1:{secrets.token_hex(32)}\n")
        key_path.chmod(0o600)
        node_tables = "".join(
            f'[[node]]\nid = {node_id}\naddress = "{get_address(node_id)}:7400"\n'
            for node_id in self.node_ids
        )
        settings = (
            f"[sessions]\nhas_recovery_handler = {str(self.arguments.handler_ms >= 0).lower()}\n"
            + "".join(f"{line}\n" for line in self.arguments.config_lines)
        )
        self.config_path.write_text(
            f'cluster_id = "history"\n[disk]\naddress = "{get_address(DISK_HOST)}:10809"\nsize ='
            f' "4MiB"\n{node_tables}{settings}'
        )
        self.start_disk()
        assert wait_until(
            (self.directory / "disk.pid").exists, 20
        ), "the disk service did not start"
        self.record_fault("origin", int(time.time() * 1000) % 86_400_000)
        for node_id in self.node_ids:
            self.start_node(node_id)
        assert self.wait_until_healthy(30), self.run_operator_command("status").stdout

    def stop_all(self):
        for child in reversed(self.children):
            child.kill()
        for child in self.children:
            child.wait()

    def check_process(self, process):
        if process.poll() is not None:
            self.unexpected_exits.append(
                f"pid={process.pid} role={process.args[3]} returncode={process.returncode}"
            )

    def run_operator_command(self, *arguments):
        return subprocess.run(
            [self.binary, *map(str, arguments), "--config", self.config_path],
            capture_output=True,
            text=True,
        )

    def list_nodes_by_age(self):
        nodes = json.loads(self.run_operator_command("status", "--json").stdout)["nodes"]
        incarnations = {index: node.get("incarnation") or 0 for index, node in enumerate(nodes)}
        return sorted(incarnations, key=incarnations.get)

    def wait_until_healthy(self, timeout_s):
        return wait_until(lambda: self.run_operator_command("status").returncode == 0, timeout_s)
