"""`interlock init`, `disk` and `cluster`, driven as an operator would."""

import contextlib
import json
import os
import select
import signal
import subprocess
import tempfile
import tomllib
from pathlib import Path

import pytest
import redis

from support.cluster import BINARY, run_interlock
from support.disk_access import get_disk_uri
from support.namespaces import Namespace
from support.waiting import TIMEOUT, wait_until


@pytest.fixture
def directory():
    """A directory whose path is short enough for a Unix socket."""
    with tempfile.TemporaryDirectory(prefix="interlock-") as name:
        yield Path(name)


def run_nbdinfo(*arguments):
    return subprocess.run(["nbdinfo", *arguments], capture_output=True, text=True, timeout=TIMEOUT)


def is_running(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] != "Z"
    except (FileNotFoundError, ProcessLookupError):
        return False


def read_pids(directory):
    return {path.stem: int(path.read_text()) for path in directory.glob("*.pid")}


@contextlib.contextmanager
def run_cluster(directory, node_count):
    """Yields the process of `interlock cluster` once it is ready, and then kills it."""
    command = [BINARY, "cluster", "--nodes", str(node_count), "--directory", directory]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert select.select([process.stdout], [], [], TIMEOUT)[0]
            assert process.stdout.readline() == "ready\n"
            yield process
        finally:
            process.kill()


def connect_to_node(directory, node):
    return redis.Redis(unix_socket_path=str(directory / f"node-{node}.sock"))


@pytest.mark.parametrize(
    "arguments, expected_message",
    [
        ([], "a subcommand is required"),
        (["unknown"], "unknown"),
        (["node"], "--id is required"),
        (["disk", "--config", "/missing.toml"], "cannot open /missing.toml"),
        (["cluster", "--nodes", "65", "--directory", "unused"], "--nodes"),
        (["init", "--disk", "127.0.0.1:0", "--node", "127.0.0.1"], "127.0.0.1:0"),
    ],
)
def test_usage_error_exits_with_status_2(arguments, expected_message):
    result = run_interlock(*arguments)
    assert result.returncode == 2
    assert expected_message in result.stderr


def test_init_writes_private_key_and_never_overwrites(directory):
    config_file, key_file = directory / "etc/cluster.toml", directory / "etc/cluster.key"
    command = ["init", "--config", config_file, "--disk", "san", "--node", "a,b:9",
               "--disk-size", "4MiB"]
    assert run_interlock(*command).returncode == 0
    config = tomllib.loads(config_file.read_text())
    assert [node["address"] for node in config["node"]] == ["a:7400", "b:9"]
    assert config["disk"]["size"] == 4 << 20
    assert key_file.stat().st_mode & 0o777 == 0o600

    key = key_file.read_text()
    assert run_interlock(*command).returncode == 2
    assert (tomllib.loads(config_file.read_text()), key_file.read_text()) == (config, key)


def test_nbdinfo_sees_read_only_data_only_with_key(create_cluster):
    cluster = create_cluster(1)
    cluster.start_disk()
    export = json.loads(run_nbdinfo("--json", get_disk_uri(cluster)).stdout)["exports"][0]
    assert (export["export-size"], export["is_read_only"]) == (256 << 20, True)

    result = run_nbdinfo(f"nbd://{cluster.addresses[0]}")
    assert result.returncode != 0
    assert "server replied with error" in result.stderr


def test_second_disk_service_is_refused(create_cluster):
    cluster = create_cluster(1)
    cluster.start_disk()
    result = run_interlock("disk", "--config", cluster.config_file)
    assert result.returncode == 1
    assert "another disk service is using it" in result.stderr
    assert read_pids(cluster.directory) == {"disk": cluster.disk.pid}
    assert run_nbdinfo(get_disk_uri(cluster)).returncode == 0


@pytest.mark.parametrize("shell_wait", ["", "until [ -s $2 ]; do sleep 0.01; done"])
def test_disk_service_outlives_shell_that_started_it(create_cluster, shell_wait):
    cluster = create_cluster(1)
    pid_file = cluster.directory / "disk.pid"
    script = f'"$0" disk --config "$1" >/dev/null 2>&1 & echo $!; {shell_wait}'
    pid = int(subprocess.check_output(["sh", "-c", script, BINARY, cluster.config_file, pid_file],
                                      timeout=TIMEOUT))
    try:
        wait_until(pid_file.exists, "the service wrote its PID file")
        assert run_nbdinfo(get_disk_uri(cluster)).returncode == 0
    finally:
        os.kill(pid, signal.SIGTERM)
    wait_until(lambda: not is_running(pid), "the service stopped on SIGTERM")


def test_cluster_outlives_node_and_stops_on_sigterm(directory):
    with run_cluster(directory, 3) as cluster:
        pids = read_pids(directory)
        assert sorted(pids) == ["disk", "node-0", "node-1", "node-2"]
        assert all(connect_to_node(directory, node).info()["members"] == 3 for node in range(3))
        os.kill(pids["node-2"], signal.SIGKILL)
        wait_until(lambda: connect_to_node(directory, 0).info()["members"] == 2, "node 2 left")
        assert cluster.poll() is None

        cluster.terminate()
        assert cluster.wait(TIMEOUT) == 0
        assert not any(map(is_running, pids.values()))


def test_cluster_restarts_with_same_disk_after_sigkill(directory):
    command = ["cluster", "--directory", directory, "--nodes"]
    with run_cluster(directory, 2):
        writer = connect_to_node(directory, 0)
        writer.execute_command("DISK.UNGUARDED")
        writer.execute_command("DISK.WRITE", 7, "ticket")
        result = run_interlock(*command, 2)
        assert (result.returncode, "already running" in result.stderr) == (2, True)
    wait_until(lambda: not any(map(is_running, read_pids(directory).values())),
               "the processes ended with their parent")

    result = run_interlock(*command, 3)
    assert (result.returncode, "describes 2 nodes, not 3" in result.stderr) == (2, True)
    with run_cluster(directory, 2):
        reader = connect_to_node(directory, 1)
        reader.execute_command("SESSION.BEGIN")
        assert reader.execute_command("DISK.READ", 7, 6) == b"ticket"


def test_disk_with_a_host_name_listens_on_every_interface(create_cluster):
    """Debian resolves a host's own name to a loopback address, which other hosts cannot reach."""
    with contextlib.closing(Namespace("net")) as host:
        host.run_command("ip", "link", "set", "dev", "lo", "up")
        # This name resolves to 127.0.0.1 everywhere, and is not the exempt `localhost`.
        cluster = create_cluster(1, addresses=["LOCALHOST:10809", "127.0.0.1:7400"])
        cluster.start_disk(prefix=host.prefix)
        uri = get_disk_uri(cluster).replace("LOCALHOST", "127.0.0.2")
        assert int(host.run_command("nbdinfo", "--size", uri)) >= 64 << 20
