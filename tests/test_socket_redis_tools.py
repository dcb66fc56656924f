"""Unmodified Redis tools and client libraries."""

import subprocess

import pytest
import redis

from support.resp import encode_command
from support.waiting import TIMEOUT


def run_tool(*command, **options):
    return subprocess.run(command, capture_output=True, timeout=TIMEOUT, check=True, **options)


def test_redis_cli_waits_for_a_lock_of_redis_cli_on_another_node(cluster, name):
    def start_redis_cli(node_id, *arguments):
        return subprocess.Popen(["redis-cli", "-s", cluster.get_socket_file(node_id), *arguments],
                                stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    with start_redis_cli(0) as holder:
        print(f"LOCK {name} EX", file=holder.stdin, flush=True)
        assert int(holder.stdout.readline()) > 0
        waiter = start_redis_cli(1, "LOCK", name, "EX", "TIMEOUT", str(int(TIMEOUT * 1000)))
        cluster.wait_for_pending_requests(1, 1)
        assert waiter.poll() is None
        assert holder.communicate("UNLOCKALL\n", TIMEOUT)[0] == "1\n"
        assert int(waiter.communicate(timeout=TIMEOUT)[0]) > 0


def test_redis_cli_in_resp3_and_pipe_modes(cluster, name):
    command = ("redis-cli", "-s", cluster.get_socket_file(0))
    assert b"members:3" in run_tool(*command, "-3", "INFO").stdout
    data = b"".join(encode_command("LOCK", f"{name}{index}", "EX") for index in range(1000))
    assert b"errors: 0, replies: 1000" in run_tool(*command, "--pipe", input=data).stdout


@pytest.mark.parametrize("arguments", [
    ["-t", "ping"], ["-P", "16", "-r", "1000", "LOCK", "row:__rand_int__", "PR"],
    ["-P", "16", "-r", "1000", "LOCK", "row:__rand_int__", "CR", "NOWAIT"]], ids=len)
def test_redis_benchmark(cluster, arguments):
    initial_count = cluster.get_info(0)["total_commands_processed"]
    result = run_tool("redis-benchmark", "-s", cluster.get_socket_file(0), "-q", "-n", "4000",
                      *arguments)
    assert b"requests per second" in result.stdout and result.stderr == b""
    assert cluster.get_info(0)["total_commands_processed"] - initial_count >= 4000


def test_python_redis_client(cluster, name):
    holder, other = (redis.Redis(unix_socket_path=str(cluster.get_socket_file(node_id)),
                                 single_connection_client=True, client_name="test")
                     for node_id in range(2))
    try:
        assert holder.ping() and holder.info()["members"] == 3
        for client in (holder, other):
            client.execute_command("SESSION.BEGIN")
        lock_id = holder.execute_command("LOCK", name, "EX")
        with pytest.raises(redis.ResponseError, match="^CONFLICT "):
            other.execute_command("LOCK", name, "PR", "NOWAIT")
        assert holder.execute_command("UNLOCK", lock_id) == b"OK"
        pipeline = other.pipeline(transaction=False).execute_command("SESSION.BEGIN")
        pipeline.execute_command("LOCK", name, "EX").execute_command("UNLOCKALL")
        assert pipeline.execute()[2] == 1
    finally:
        for client in (holder, other):
            client.connection_pool.disconnect()


@pytest.mark.bug("API-57")
@pytest.mark.parametrize("has_unknown_command", [False, True])
def test_default_pipeline_of_redis_py_works_or_changes_nothing(cluster, name, has_unknown_command):
    observer = cluster.connect(1).allow_unguarded_writes()
    observer.run_command("DISK.WRITE", 8192, "none")
    client = redis.Redis(unix_socket_path=str(cluster.get_socket_file(0)))
    pipeline = client.pipeline().execute_command("SESSION.BEGIN")
    pipeline.execute_command("LOCK", name, "EX", "TIMEOUT", 1000)
    pipeline.execute_command("DISK.WRITE", 8192, "4500", name).execute_command("UNLOCKALL")
    try:
        if has_unknown_command:
            pytest.raises(redis.ResponseError, pipeline.set("key", 1).execute)
        else:
            assert pipeline.execute()[2:] == [b"OK", 1]
    finally:
        client.connection_pool.disconnect()
    expected = b"none" if has_unknown_command else b"4500"
    assert observer.run_command("DISK.READ", 8192, 4) == expected
