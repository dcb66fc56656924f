"""Measures the node socket, the Python client, the command line and idle nodes."""

import contextlib
import csv
import importlib
import os
import socket
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import interlock
from interlock.core.resp import encode_command

from .figures import Figures


@contextlib.contextmanager
def start_server(command: list[str], ready_text: str) -> Iterator[None]:
    """Runs `command` for the scope, which starts when it has printed `ready_text`."""
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL,
                          text=True) as process:
        try:
            assert process.stdout is not None
            if not any(ready_text in line for line in process.stdout):
                raise RuntimeError(f"{command[0]} exited before it printed {ready_text!r}")
            yield
        finally:
            process.terminate()


@contextlib.contextmanager
def start_cluster(binary: Path, node_count: int) -> Iterator[Path]:
    """Yields the directory of a local cluster."""
    with tempfile.TemporaryDirectory() as directory, start_server(
            [str(binary), "cluster", "--nodes", str(node_count), "--directory", directory],
            "ready"):
        yield Path(directory)


def run_socket_load(socket_file: Path, command: str, pipeline_depth: int,
                    connection_count: int, request_count: int = 0) -> Figures:
    """Sends `command` with redis-benchmark. Its __rand_int__ takes 2 million values."""
    request_count = request_count or (1_000_000 if pipeline_depth > 1 else 200_000)
    output = subprocess.check_output(
        ["redis-benchmark", "-s", str(socket_file), "--csv", "-c", str(connection_count),
         "-P", str(pipeline_depth), "-r", "2000000", "-n", str(request_count), *command.split()],
        text=True, stderr=subprocess.DEVNULL)
    row = next(csv.DictReader(output.splitlines()))
    return {"requests_per_s": float(row["rps"]), "p50_us": float(row["p50_latency_ms"]) * 1000,
            "p99_us": float(row["p99_latency_ms"]) * 1000}


def measure_node_socket(binary: Path, node_count: int, option: str, pipeline_depth: int,
                        connection_count: int = 50) -> Figures:
    with start_cluster(binary, node_count) as directory:
        return run_socket_load(directory / "node-0.sock", f"LOCK k:__rand_int__ CR {option}",
                               pipeline_depth, connection_count)


def measure_pipelined_releases(binary: Path) -> Figures:
    """One connection releases 256 locks at a time, 8 ms after their grants, on 8 nodes."""
    lock_count, durations_s = 256, []
    with start_cluster(binary, 8) as directory, socket.socket(socket.AF_UNIX) as connection:
        connection.connect(str(directory / "node-0.sock"))
        replies = connection.makefile("rb")
        connection.sendall(encode_command("SESSION.BEGIN", "DEDICATED"))
        replies.readline()
        for round_index in range(15):
            connection.sendall(b"".join(encode_command("LOCK", f"k:{round_index}:{index}", "EX")
                                        for index in range(lock_count)))
            commands = b"".join(encode_command("UNLOCK", int(replies.readline()[1:]))
                                for _ in range(lock_count))
            expected_replies = b"+OK\r\n" * lock_count
            time.sleep(0.008)
            start_s = time.perf_counter()
            connection.sendall(commands)
            if replies.read(len(expected_replies)) != expected_replies:
                raise RuntimeError("an UNLOCK failed")
            durations_s.append(time.perf_counter() - start_s)
    return {"requests_per_s": lock_count / statistics.median(durations_s)}


def measure_disk_reads(binary: Path) -> Figures:
    """Four connections read 1 MiB at a time, so requests_per_s is also MiB/s."""
    with start_cluster(binary, 1) as directory:
        return run_socket_load(directory / "node-0.sock", f"DISK.READ 0 {2**20}", 1, 4, 1000)


@contextlib.contextmanager
def start_valkey() -> Iterator[Path]:
    """Yields the socket of one Valkey instance."""
    with tempfile.TemporaryDirectory() as directory:
        socket_file = Path(directory) / "valkey.sock"
        with start_server(["valkey-server", "--port", "0", "--unixsocket", str(socket_file),
                           "--save", "", "--dir", directory], "Ready to accept"):
            yield socket_file


def measure_valkey_socket(_binary: Path, pipeline_depth: int,
                          connection_count: int = 50) -> Figures:
    with start_valkey() as socket_file:
        return run_socket_load(socket_file, "SET k:__rand_int__ v NX PX 30000", pipeline_depth,
                               connection_count)


def time_calls(call: Callable[[int], object], call_count: int) -> Figures:
    """Runs call(index) sequentially, `call_count` times."""
    durations_us = []
    for index in range(call_count):
        start_s = time.perf_counter()
        call(index)
        durations_us.append((time.perf_counter() - start_s) * 1e6)
    percentiles = statistics.quantiles(durations_us, n=100, method="inclusive")
    return {"requests_per_s": 1e6 / statistics.mean(durations_us), "p50_us": percentiles[49],
            "p99_us": percentiles[98]}


def measure_python_client(binary: Path) -> Figures:
    """One thread's lock and acknowledged release, on 8 nodes."""
    with start_cluster(binary, 8) as directory:
        with interlock.Client(directory / "node-0.sock") as client:
            return time_calls(lambda index: client.acquire(f"k:{index}", "EX").release(), 5000)


def measure_python_features(binary: Path, lock_count: int) -> Figures:
    """One call of each kind of transaction support, with `lock_count` locks, on 8 nodes."""
    figures: Figures = {}

    def time_call(name: str, call: Callable[[], object]) -> None:
        start_s = time.perf_counter()
        call()
        figures[f"{name}_us"] = (time.perf_counter() - start_s) * 1e6

    rows = [f"row/{index}" for index in range(lock_count)]
    with start_cluster(binary, 8) as directory:
        with interlock.Client(directory / "node-0.sock") as client:
            transaction = client.begin_transaction()
            time_call("token", transaction.acquire("writer", "EX").get_fencing_token)
            savepoint = transaction.create_savepoint()
            time_call("acquire", lambda: [transaction.acquire("shared", "NL") for _ in rows])
            time_call("query", lambda: client.query_resource("shared"))
            time_call("rollback", lambda: transaction.roll_back_to(savepoint))
            time_call("persist",
                      lambda: [transaction.acquire(row, "PR", persistent=True) for row in rows])
            time_call("orphan", lambda: transaction.end(orphan=True))
            time_call("list", client.list_orphans)
            transaction = client.begin_transaction()
            time_call("adopt", lambda: [transaction.adopt_orphan(row, "PR") for row in rows])
            transaction.end(orphan=True)
            time_call("purge", lambda: client.purge_orphans(transaction_id=transaction.id))
    return figures


def measure_python_valkey(_binary: Path) -> Figures:
    """The same with redis-py on one Valkey instance."""
    redis = importlib.import_module("redis")  # No other case needs it.
    with start_valkey() as socket_file:
        client = redis.Redis(unix_socket_path=str(socket_file), single_connection_client=True)
        return time_calls(lambda index: (client.set(f"k:{index}", "v", nx=True, px=30000),
                                         client.delete(f"k:{index}")), 5000)


def measure_command_line(binary: Path, command: str) -> Figures:
    """One process per call of `command`, which may use {binary} and {directory}, on 8 nodes."""
    with start_cluster(binary, 8) as directory:
        arguments = [word.format(binary=binary, directory=directory) for word in command.split()]
        return time_calls(lambda _: subprocess.check_output(arguments), 100)


def read_cpu_time_s(pid_files: list[Path]) -> float:
    """Returns the user and system time of the processes that `pid_files` name."""
    tick_count = 0
    for pid_file in pid_files:
        fields = Path(f"/proc/{int(pid_file.read_text())}/stat").read_text().rpartition(")")[2]
        tick_count += sum(map(int, fields.split()[11:13]))
    return tick_count / os.sysconf("SC_CLK_TCK")


def measure_idle_cluster(binary: Path, node_count: int) -> Figures:
    """The mean share of a core that one idle node uses."""
    duration_s = 4
    with start_cluster(binary, node_count) as directory:
        pid_files = list(directory.glob("node-*.pid"))
        time.sleep(1)
        start_cpu_s = read_cpu_time_s(pid_files)
        time.sleep(duration_s)
        cpu_s = read_cpu_time_s(pid_files) - start_cpu_s
    return {"cpu_percent_per_node": 100 * cpu_s / duration_s / node_count}
