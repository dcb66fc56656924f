"""`interlock init`, `disk` and `cluster`, driven as an operator would."""

import contextlib
import json
import os
import select
import signal
import socket
import subprocess
import tempfile
import time
import tomllib
from pathlib import Path

import pytest
import redis

DEFAULT_BINARY = Path(__file__).parent.parent / "build/bin/interlock"
BINARY = Path(os.environ.get("INTERLOCK_BINARY", DEFAULT_BINARY)).resolve()
TIMEOUT_S = 120


@pytest.fixture
def directory():
    """A directory whose path is short enough for a Unix socket."""
    with tempfile.TemporaryDirectory(prefix="interlock-") as name:
        yield Path(name)


def run_program(*arguments):
    return subprocess.run(
        [str(argument) for argument in arguments], capture_output=True, text=True, timeout=TIMEOUT_S
    )


def wait_until(condition):
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        assert time.monotonic() < deadline, f"the condition was false for {TIMEOUT_S} s"
        time.sleep(0.01)


def is_running(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] != "Z"
    except (FileNotFoundError, ProcessLookupError):
        return False


def read_pids(directory):
    return {path.stem: int(path.read_text()) for path in directory.glob("*.pid")}


@contextlib.contextmanager
def run_in_background(*arguments):
    with subprocess.Popen([BINARY, *arguments], stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


@contextlib.contextmanager
def run_cluster(directory, node_count):
    arguments = ["cluster", "--nodes", str(node_count), "--directory", directory]
    with run_in_background(*arguments) as process:
        assert select.select([process.stdout], [], [], TIMEOUT_S)[0]
        assert process.stdout.readline() == "ready\n"
        yield process


def connect_to_node(directory, node):
    return redis.Redis(unix_socket_path=str(directory / f"node-{node}.sock"))


@pytest.fixture
def disk_uri(directory):
    """Runs a disk of 4 MiB, and returns the URI that docs/disk-format.md gives."""
    config_file = directory / "cluster.toml"
    with socket.socket() as reservation:
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{reservation.getsockname()[1]}"
        options = ["--disk", address, "--node", "127.0.0.1", "--disk-size", "4MiB"]
        assert run_program(BINARY, "init", "--config", config_file, *options).returncode == 0
        with run_in_background("disk", "--config", config_file) as process:
            wait_until(lambda: read_pids(directory) == {"disk": process.pid})
            key_file = directory / "cluster.key"
            yield f"nbds://{key_file.read_text().split(':')[0]}@{address}/?tls-psk-file={key_file}"


@pytest.mark.parametrize(
    "arguments, expected_message",
    [
        ([], "a subcommand is required"),
        (["unknown"], "unknown"),
        (["disk"], "--config is required"),
        (["disk", "--config", "/missing.toml"], "cannot open /missing.toml"),
        (["cluster", "--nodes", "65", "--directory", "unused"], "--nodes"),
        (["init", "--disk", "127.0.0.1:0", "--node", "127.0.0.1"], "127.0.0.1:0"),
    ],
)
def test_usage_error_exits_with_status_2(arguments, expected_message):
    result = run_program(BINARY, *arguments)
    assert result.returncode == 2
    assert expected_message in result.stderr


def test_init_writes_private_key_and_never_overwrites(directory):
    config_file, key_file = directory / "etc/cluster.toml", directory / "etc/cluster.key"
    command = [BINARY, "init", "--config", config_file, "--disk", "san", "--node", "a,b:9"]
    assert run_program(*command).returncode == 0
    config = tomllib.loads(config_file.read_text())
    assert [node["address"] for node in config["node"]] == ["a:7400", "b:9"]
    assert key_file.stat().st_mode & 0o777 == 0o600

    key = key_file.read_text()
    assert run_program(*command).returncode == 2
    assert (tomllib.loads(config_file.read_text()), key_file.read_text()) == (config, key)


def test_nbdinfo_sees_read_only_data_only_with_key(disk_uri):
    export = json.loads(run_program("nbdinfo", "--json", disk_uri).stdout)["exports"][0]
    assert (export["export-size"], export["is_read_only"]) == (4 << 20, True)

    result = run_program("nbdinfo", "nbd://" + disk_uri.split("@")[1].split("?")[0])
    assert result.returncode != 0
    assert "server replied with error" in result.stderr


def test_second_disk_service_is_refused(directory, disk_uri):
    pids = read_pids(directory)
    result = run_program(BINARY, "disk", "--config", directory / "cluster.toml")
    assert result.returncode == 2
    assert "another disk service is using it" in result.stderr
    assert read_pids(directory) == pids
    assert run_program("nbdinfo", disk_uri).returncode == 0


def test_cluster_outlives_node_and_stops_on_sigterm(directory):
    with run_cluster(directory, 3) as cluster:
        pids = read_pids(directory)
        assert sorted(pids) == ["disk", "node-0", "node-1", "node-2"]
        assert all(connect_to_node(directory, node).info()["members"] == 3 for node in range(3))
        os.kill(pids["node-2"], signal.SIGKILL)
        wait_until(lambda: connect_to_node(directory, 0).info()["members"] == 2)
        assert cluster.poll() is None

        cluster.terminate()
        assert cluster.wait(TIMEOUT_S) == 0
        assert not any(map(is_running, pids.values()))


def test_cluster_restarts_with_same_disk_after_sigkill(directory):
    command = [BINARY, "cluster", "--directory", directory, "--nodes"]
    with run_cluster(directory, 2):
        connect_to_node(directory, 0).execute_command("DISK.WRITE", 7, "ticket")
        result = run_program(*command, 2)
        assert (result.returncode, "already running" in result.stderr) == (2, True)
    wait_until(lambda: not any(map(is_running, read_pids(directory).values())))

    result = run_program(*command, 3)
    assert (result.returncode, "describes 2 nodes, not 3" in result.stderr) == (2, True)
    with run_cluster(directory, 2):
        assert connect_to_node(directory, 1).execute_command("DISK.READ", 7, 6) == b"ticket"
