"""The connections of a process that may have lost locks with another connection."""

import os
import signal
import socket
import subprocess
import sys

import pytest

from support.cluster import TOLERANT_TIMING
from support.resp import RespClient, get_error_code
from support.waiting import TIMEOUT, wait_until

CONNECTOR_SOURCE = """
import socket
channel = socket.socket(fileno=0)
while path := channel.recv(4096):
    with socket.socket(socket.AF_UNIX) as connection:
        connection.connect(path)
        socket.send_fds(channel, [b"."], [connection.fileno()])
    channel.send(b".")
"""


@pytest.fixture(name="connect")
def start_connector():
    """Returns a function that opens connections whose peer is one process, newer than the nodes."""
    def connect(cluster):
        if not processes:
            processes.append(subprocess.Popen([sys.executable, "-c", CONNECTOR_SOURCE],
                                              stdin=child_channel))
        channel.send(bytes(cluster.get_socket_file(0)))
        descriptor = socket.recv_fds(channel, 1, 1)[1][0]
        channel.recv(1)  # The connector has closed its copy.
        clients.append(RespClient(cluster.get_socket_file(0), is_dedicated=False))
        os.dup2(descriptor, clients[-1].socket.fileno(), inheritable=False)
        os.close(descriptor)
        clients[-1].socket.settimeout(TIMEOUT)
        return clients[-1]

    processes, clients = [], []
    channel, child_channel = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    with channel, child_channel:
        yield connect
    for client in clients:
        client.close()
    for process in processes:
        process.wait(TIMEOUT)


def is_refused(client, *command):
    return get_error_code(client.run_command(*(command or ["LEASE"]))) == "LOCKSLOST"


def lose_lock(connect, cluster, name):
    client = connect(cluster)
    client.acquire_lock(name, "PR")
    client.close()
    assert cluster.connect(1).run_pipeline([("LOCK", name, "EX"), ("UNLOCKALL",)])[1] == 1


def run_redis_cli(cluster, *command):
    return subprocess.check_output(["redis-cli", "-s", cluster.get_socket_file(0), *command],
                                   timeout=TIMEOUT, text=True).split()[0]


@pytest.mark.bug("SOCK-4")
@pytest.mark.parametrize("protocol", [2, 3])
def test_every_lock_and_disk_command_of_every_successor_is_refused(cluster, name, connect,
                                                                   protocol):
    lose_lock(connect, cluster, name)
    commands = [("LOCK", name, "EX"), ("LOCK.ATLEAST", name, "EX"), ("DISK.READ", 0, 1),
                ("DISK.WRITE", 0, "A", name), ("LEASE",), ("TXN.BEGIN",), ("TXN.PREPARE", "id"),
                ("TXN.ADOPT", "id"), ("PREPARED.END", "id"), ("TXN.END",), ("UNLOCKALL",)] * 2
    for _ in range(3):
        successor = connect(cluster)
        successor.run_command("HELLO", protocol)
        replies = successor.run_pipeline([*commands, ("LOCK.QUERY", name), ("PING",)])
        assert list(map(get_error_code, replies[:-2])) == ["LOCKSLOST"] * len(commands)
        assert replies[-2:] == [[], "PONG"]
        successor.close()
    assert "SESSION.BEGIN" in replies[0].message and "may have taken effect" in replies[0].message


def test_other_processes_and_connections_without_lock_commands_cause_no_refusal(cluster, name,
                                                                                connect):
    monitor = connect(cluster)
    assert monitor.run_pipeline([("PING",), ("LOCK.QUERY", name)]) == ["PONG", []]
    monitor.close()
    for _ in range(2):
        assert run_redis_cli(cluster, "LOCK", name, "EX").isdigit()
    lose_lock(connect, cluster, name)
    assert run_redis_cli(cluster, "LOCK", name, "EX").isdigit()


def test_successor_is_refused_after_a_release_whose_reply_was_read(cluster, name, connect):
    """An asyncio library can read the replies of a pipeline, time out, and repeat it."""
    client = connect(cluster)
    client.acquire_lock(name, "PR")
    pipeline = [("LOCK.ATLEAST", name, "EX"), ("UNLOCKALL",)]
    assert client.run_pipeline(pipeline)[1] == 1
    client.close()
    assert list(map(get_error_code, connect(cluster).run_pipeline(pipeline))) == ["LOCKSLOST"] * 2


def test_acknowledgement_excuses_one_transaction_on_one_connection(cluster, name, connect):
    older = connect(cluster)
    assert not is_refused(older)
    lose_lock(connect, cluster, name)
    first, second = connect(cluster), connect(cluster)
    for ending in ("UNLOCKALL", "TXN.END"):
        assert first.run_command("SESSION.BEGIN") == "OK"
        assert first.can_lock(name) and first.acquire_lock(name, "EX")
        assert is_refused(second) and is_refused(older)
        assert first.run_command(ending) == 1
        assert is_refused(first)


def test_dedicated_connection_is_never_refused(cluster, name, connect):
    client = connect(cluster)
    assert get_error_code(client.run_command("SESSION.BEGIN", "SHARED")) == "ERR"
    assert client.run_command("SESSION.BEGIN", "dedicated") == "OK"
    lose_lock(connect, cluster, name)
    assert client.run_pipeline([("SESSION.BEGIN",), ("UNLOCKALL",)]) == ["OK", 0]
    assert not is_refused(client)


@pytest.mark.bug("SOCK-11")
def test_transaction_from_before_the_loss_completes(cluster, name, connect):
    holder = connect(cluster)
    holder.acquire_lock(f"{name}/held", "EX")
    lose_lock(connect, cluster, name)
    holder.acquire_lock(name, "EX")
    assert holder.run_command("UNLOCKALL") == 2
    assert is_refused(holder)


@pytest.mark.bug("SOCK-11")
def test_block_from_before_the_loss_completes(cluster, name, connect):
    holder, client = cluster.connect(1, protocol=3), connect(cluster)
    holder.acquire_lock(f"{name}/busy", "EX")
    client.send_pipeline([("MULTI",), ("LOCK", f"{name}/busy", "EX"), ("UNLOCKALL",),
                          ("LOCK", name, "EX"), ("UNLOCKALL",), ("EXEC",)])
    assert holder.read_push()[0] == "blocking"
    lose_lock(connect, cluster, name)
    holder.run_command("UNLOCKALL")
    assert [client.read_reply() for _ in range(6)][-1][1::2] == [1, 1]
    assert is_refused(client)


@pytest.mark.bug("SOCK-1")
def test_refused_block_runs_nothing_and_has_one_reply_per_command(cluster, name, connect):
    lose_lock(connect, cluster, name)
    client = connect(cluster)
    block = [("LOCK.ATLEAST", name, "EX"), ("UNLOCKALL",), ("EXEC",), ("PING",)]
    replies = client.run_pipeline([("MULTI",), *block])
    assert list(map(get_error_code, replies)) == [None, "LOCKSLOST", "LOCKSLOST", "EXECABORT", None]
    replies = client.run_pipeline([("MULTI",), ("SESSION.BEGIN",), *block])
    assert replies[4][2] == 1 and replies[5] == "PONG"


@pytest.mark.bug("API-56")
def test_successor_is_refused_after_a_termination(cluster, name, connect):
    client = connect(cluster)
    client.acquire_lock(name, "EX")
    client_id = client.run_command("CLIENT", "ID")
    assert cluster.connect(0).run_command("CLIENT", "KILL", "ID", client_id) == 1
    assert is_refused(connect(cluster))


@pytest.mark.bug("API-56")
@pytest.mark.parametrize("is_evicted", [False, True])
def test_successor_that_connects_in_a_pause_is_refused(create_cluster, connect, is_evicted):
    cluster = create_cluster(2, "" if is_evicted else TOLERANT_TIMING).start()
    client = connect(cluster)
    client.acquire_lock("first", "EX")
    cluster.pause_node(0)
    client.send_command("LOCK", "second", "EX")
    if is_evicted:
        cluster.connect(1).acquire_lock("first", "EX")
    client.close()
    successor = connect(cluster)
    successor.send_command("LOCK", "second", "EX")
    cluster.resume_node(0)
    assert get_error_code(successor.read_reply()) == "LOCKSLOST"


@pytest.mark.bug("SOCK-6")
@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL], ids=["stop", "crash"])
def test_successor_is_refused_after_a_restart(create_cluster, connect, signal_number):
    cluster = create_cluster(2).start()
    connect(cluster).acquire_lock("seat", "PR")
    cluster.stop_node(0, signal_number)
    cluster.start_node(0)
    assert is_refused(connect(cluster))
    assert run_redis_cli(cluster, "LEASE") != "LOCKSLOST"


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can create a PID namespace")
@pytest.mark.parametrize("options", [[], ["--mount-proc"]], ids=["outer_proc", "own_proc"])
def test_process_in_another_pid_namespace_always_acknowledges(create_cluster, connect, options):
    cluster = create_cluster(1, TOLERANT_TIMING)
    cluster.start_disk()
    cluster.spawn_node(0, prefix=["unshare", "--pid", "--kill-child", *options])
    try:
        wait_until(lambda: cluster.get_info(0), "node 0 serves its socket")
        client = connect(cluster)
        assert is_refused(client)
        assert client.run_command("SESSION.BEGIN") == "OK"
        assert client.can_lock("seat")
    finally:
        cluster.stop_node(0, signal.SIGKILL)


RUBY_SOURCE = """
require "redis"
$stdout.sync = true
client = Redis.new(path: ARGV[0])
client.call("LOCK", ARGV[1] + "/first", "EX")
puts client.call("CLIENT", "ID")
$stdin.gets
begin
  puts client.call("LOCK", ARGV[1], "EX")
rescue Redis::CommandError => error
  puts error.message
end
"""


@pytest.mark.bug("API-56")
@pytest.mark.parametrize("is_terminated", [False, True])
def test_redis_rb_gets_an_error_after_a_read_timeout_or_termination(cluster, name, is_terminated):
    cluster.connect(1).acquire_lock(name, "EX")
    with subprocess.Popen(["ruby", "-e", RUBY_SOURCE, cluster.get_socket_file(0), name],
                          text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as program:
        client_id = int(program.stdout.readline())
        if is_terminated:
            assert cluster.connect(0).run_command("CLIENT", "KILL", "ID", client_id) == 1
        assert program.communicate("\n", TIMEOUT)[0].startswith("LOCKSLOST ")
