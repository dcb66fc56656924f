"""Connections without a key are bounded, and displace no connection of another host."""

import contextlib
import os
import resource
import socket
import struct

import pytest

from support.cluster import TOLERANT_TIMING
from support.disk_access import write_bytes
from support.waiting import TIMEOUT, wait_until

GREETING_SIZE = 18
HANDSHAKE_TIMEOUT = 10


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
