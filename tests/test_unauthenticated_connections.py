"""Connections without a key are bounded, and keep out no process that has the key."""

import contextlib
import os
import resource
import select
import socket
import struct
import subprocess

import pytest

from support.cluster import BINARY, TOLERANT_TIMING
from support.disk_access import write_bytes
from support.waiting import TIMEOUT, wait_until

GREETING_SIZE = 18
HANDSHAKE_TIMEOUT = 10
TLS_HANDSHAKE_PREFIX = b"\x16\x03"


@pytest.fixture(name="connect")
def create_connector():
    with contextlib.ExitStack() as stack:
        def connect(address, source_host="127.0.0.1"):
            host, port = address.split(":")
            return stack.enter_context(
                socket.create_connection((host, int(port)), TIMEOUT, (source_host, 0)))

        yield connect


def is_closed(connection):
    connection.setblocking(False)
    try:
        while connection.recv(4096):
            pass
    except BlockingIOError:
        return False
    except ConnectionResetError:
        pass
    return True


def test_disk_bounds_idle_connections_and_their_log_lines(create_cluster, connect):
    cluster = create_cluster(1, TOLERANT_TIMING)
    process_id = cluster.start_disk().pid
    resource.prlimit(process_id, resource.RLIMIT_NOFILE, (256, 256))
    connections = [connect(cluster.addresses[0], "127.0.0.2") for _ in range(300)]
    cluster.start_node(0)
    write_bytes(cluster, 0, "sold")
    assert len(os.listdir(f"/proc/{process_id}/fd")) < 200
    wait_until(lambda: all(map(is_closed, connections)), "the handshakes have expired",
               HANDSHAKE_TIMEOUT + TIMEOUT)
    for _ in range(200):
        connection = connect(cluster.addresses[0])
        connection.sendall(b"\xff" * 4)
        wait_until(lambda: is_closed(connection), "the invalid flags are refused")
    write_bytes(cluster, 0, "free")
    log = cluster.read_log("disk")
    assert log.count("opened a data connection") == 1 and 0 < log.count(" error ") < 50, log


def test_disk_refuses_a_large_option_before_tls(create_cluster, connect):
    cluster = create_cluster(1)
    cluster.start_disk()
    connection = connect(cluster.addresses[0])
    connection.recv(GREETING_SIZE, socket.MSG_WAITALL)
    option_size = 32 << 20
    with pytest.raises(ConnectionError):
        connection.sendall(struct.pack(">I8sII", 1, b"IHAVEOPT", 7, option_size))
        connection.sendall(bytes(option_size - 1))


@pytest.mark.parametrize("address_index, preamble, limit", [
    pytest.param(0, b"", 512, id="disk"), pytest.param(1, b"O", 32, id="operator")])
def test_flood_displaces_only_its_own_connections(create_cluster, connect, address_index, preamble,
                                                  limit):
    address = create_cluster(1, TOLERANT_TIMING).start().addresses[address_index]
    connections = []
    for source_host in ["127.0.0.1"] + ["127.0.0.2"] * (limit + 8):
        connections.append(connect(address, source_host))
        connections[-1].sendall(preamble)
    wait_until(lambda: any(map(is_closed, connections[1:])), "a connection is displaced")
    assert not is_closed(connections[0])


@contextlib.contextmanager
def intercept_command(cluster, address_index, command):
    """Starts a command with a listener in place of one address. Yields the process and listener."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(TIMEOUT)
        config_file = cluster.directory / "intercepted.toml"
        config_file.write_text(cluster.config_file.read_text().replace(
            cluster.addresses[address_index], "%s:%d" % listener.getsockname()))
        with subprocess.Popen(
                [BINARY, command, "--config", config_file, "--timeout", str(round(TIMEOUT * 1000))],
                stdout=subprocess.PIPE) as process:
            try:
                yield process, listener
            finally:
                process.kill()


def exceed_limit(connect, address, first_message, limit):
    """Opens connections from the members' own address until the first of them is displaced."""
    connections = []

    def open_connection():
        connections.append(connect(address))
        connections[-1].sendall(first_message)
        return is_closed(connections[0])

    for _ in range(limit):
        open_connection()
    wait_until(open_connection, "the first connection is displaced")
    for connection in connections:
        connection.close()


def relay_connection(client, server, interrupt_handshake):
    """Calls interrupt_handshake() while the server's first TLS record is in transit."""
    is_interrupted = False
    with client, server, contextlib.suppress(ConnectionError):
        while data := (source := select.select([client, server], [], [], TIMEOUT)[0][0]).recv(4096):
            if source is server and TLS_HANDSHAKE_PREFIX in data and not is_interrupted:
                is_interrupted = True
                interrupt_handshake()
            (client if source is server else server).sendall(data)
    assert is_interrupted


@pytest.mark.parametrize("address_index, command, preamble, limit, expected_output", [
    pytest.param(0, "events", b"", 512, b"joined", id="disk"),
    pytest.param(1, "status", b"O", 32, b"complete", id="operator")])
def test_client_proves_its_key_first_and_outlasts_a_flood(
        create_cluster, connect, address_index, command, preamble, limit, expected_output):
    cluster = create_cluster(1, TOLERANT_TIMING).start()
    address = cluster.addresses[address_index]

    def run_flood():
        exceed_limit(connect, address, preamble, limit)
        poller = select.poll()
        poller.register(server, select.POLLRDHUP)
        assert not poller.poll(0)

    with intercept_command(cluster, address_index, command) as (process, listener):
        listener.accept()[0].close()  # A displacement before the proof was read.
        client = listener.accept()[0]
        client.settimeout(TIMEOUT)
        assert TLS_HANDSHAKE_PREFIX in client.recv(4096, socket.MSG_PEEK)
        server = connect(address)
        relay_connection(client, server, run_flood)
        assert expected_output in process.communicate(timeout=TIMEOUT)[0]


def test_peer_port_prefers_a_proof_of_the_key_and_bounds_replays(create_cluster, connect):
    cluster = create_cluster(1, TOLERANT_TIMING).start()
    address = cluster.addresses[1]
    with intercept_command(cluster, 1, "status") as (_, listener), listener.accept()[0] as client:
        assert client.recv(1) == b"O"
        client_hello = client.recv(4096)
    member = connect(address)
    member.sendall(client_hello)
    assert member.recv(4096).startswith(TLS_HANDSHAKE_PREFIX)
    exceed_limit(connect, address, b"", 128)
    assert not is_closed(member)
    exceed_limit(connect, address, client_hello, 128)
