"""Connections that close, flood, never read, or are very many."""

import re
import resource
import signal
import socket

import pytest

from support.cluster import TOLERANT_TIMING, get_resident_size, pause_process
from support.resp import encode_command, get_error_code
from support.waiting import wait_until

MEBIBYTE = 1 << 20


def send_until_blocked(client, command):
    """Repeats `command` until the node stops reading, and returns the number of bytes sent."""
    data = memoryview(command * (MEBIBYTE // len(command)))
    timeout = client.socket.gettimeout()
    client.socket.settimeout(1.0)
    sent_size = 0
    with pytest.raises(TimeoutError):
        while sent_size < 200 * MEBIBYTE:
            sent_size += client.socket.send(data[sent_size % len(data):])
    client.socket.settimeout(timeout)
    return sent_size


def test_close_releases_every_lock(cluster, name):
    client, other = cluster.connect(0), cluster.connect(1)
    client.run_pipeline([("LOCK", f"{name}{index}", "EX", "NOWAIT", *["NOTXN"] * (index % 2))
                         for index in range(5000)])
    client.close()
    replies = other.run_pipeline([("LOCK", f"{name}{index}", "EX") for index in range(5000)])
    assert not any(map(get_error_code, replies))


@pytest.mark.parametrize("backlog", ["none", "pipeline", "full", "half_close"])
def test_close_is_noticed_while_the_connection_waits(cluster, name, backlog):
    holder, client, other = (cluster.connect(node, protocol=3) for node in range(3))
    holder.acquire_lock(f"{name}/awaited", "PR")
    client.acquire_lock(name, "EX")
    client.send_command("LOCK", f"{name}/awaited", "EX")
    assert holder.read_push()[0] == "blocking"
    write = encode_command("DISK.WRITE", 100, "never", name)
    if backlog == "full":
        send_until_blocked(client, write)
    elif backlog != "none":
        client.socket.sendall(write * 100)
    if backlog == "half_close":
        client.socket.shutdown(socket.SHUT_WR)
    else:
        client.close()
    other.acquire_lock(name, "EX")
    other.acquire_lock(f"{name}/awaited", "PR")
    assert other.run_command("DISK.READ", 100, 5) == bytes(5)


def test_close_right_after_a_cancel_frees_the_connection(cluster, name):
    cluster.connect(0).acquire_lock(name, "EX")
    client = cluster.connect(1, protocol=3)
    lock_id = client.queue_lock(name, "EX")
    # The pause makes the node see the command and the hang-up in one turn.
    cluster.pause_node(1)
    client.send_command("CANCEL", lock_id)
    client.close()
    cluster.resume_node(1)
    wait_until(lambda: cluster.get_info(1)["connected_clients"] == 1, "the connection is freed")


def test_write_drains_before_the_locks_are_released(create_cluster):
    cluster = create_cluster(2, TOLERANT_TIMING).start()
    writer, reader = cluster.connect(0, protocol=3), cluster.connect(1, protocol=3)
    writer.acquire_lock("row", "EX")
    reader.acquire_lock("other", "EX")
    writer.queue_lock("other", "EX")
    lock_id = reader.acquire_lock("row", "PR", "ASYNC", "NOTXN")
    assert reader.read_outcome() == ("queued", lock_id, "PR")
    pause_process(cluster.disk)
    data = b"w" * MEBIBYTE
    writer.send_command("DISK.WRITE", 0, data, "row")
    writer.close()
    cluster.wait_for_pending_requests(0, 0)
    assert not reader.has_input(0.5)
    assert cluster.get_info(0)["lock_count"] == 1
    cluster.disk.send_signal(signal.SIGCONT)
    assert reader.read_push() == ("granted", lock_id, "PR")
    assert reader.run_command("DISK.READ", 0, len(data)) == data


@pytest.mark.release_only
@pytest.mark.parametrize("command", [("PING",), ("INFO",), ("DISK.READ", 0, 16 * MEBIBYTE)],
                         ids=lambda command: command[0])
def test_client_that_never_reads_is_bounded(cluster, name, command):
    initial_size = get_resident_size(cluster.nodes[0])
    send_until_blocked(cluster.connect(0), encode_command(*command))
    assert get_resident_size(cluster.nodes[0]) - initial_size < 100 * MEBIBYTE
    assert cluster.connect(0).can_lock(name)


def test_blocked_output_resumes_with_nothing_lost(cluster):
    client = cluster.connect(0)
    message = b"m" * 10000
    command = encode_command("ECHO", message)
    for _ in range(send_until_blocked(client, command) // len(command)):
        assert client.read_reply() == message


def test_flood_does_not_starve_another_client(cluster, name):
    flooder, other = cluster.connect(0), cluster.connect(0)
    holder = cluster.connect(0, protocol=3)
    holder.acquire_lock(name, "EX")
    flooder.send_command("LOCK", name, "EX")
    assert holder.read_push()[0] == "blocking"
    command = b"*1\r\n$4\r\nPING\r\n"
    flood_count = send_until_blocked(flooder, command) // len(command)
    initial_count = other.get_info()["total_commands_processed"]
    # Both run in the node's own turns, so the outcome does not depend on this process's speed.
    reply = holder.run_pipeline([("UNLOCKALL",)] + [("PING",)] * 1000 + [("INFO", "clients")])[-1]
    processed_count = int(re.search(rb"total_commands_processed:(\d+)", reply)[1]) - initial_count
    assert processed_count < flood_count / 10


def test_thousands_of_connections_wait_and_are_granted(cluster, name):
    holder = cluster.connect(0)
    holder.acquire_lock(name, "EX")
    client_count = min(3000, resource.getrlimit(resource.RLIMIT_NOFILE)[1] - 400)
    clients = [cluster.connect(1) for _ in range(client_count)]
    for client in clients:
        client.send_command("LOCK", name, "PR")
    cluster.wait_for_pending_requests(1, client_count)
    holder.run_command("UNLOCKALL")
    assert len({client.read_reply() for client in clients}) == client_count


def test_raises_the_descriptor_limit_and_survives_reaching_it(create_cluster):
    cluster = create_cluster(2, TOLERANT_TIMING)
    cluster.start_disk()
    cluster.start_node(0, prefix=["prlimit", "--nofile=64:400"])
    clients = [cluster.connect(0) for _ in range(500)]
    assert get_error_code(clients[-1].read_reply()) == "TRYAGAIN"
    assert clients[0].get_info()["connected_clients"] == 200
    clients[0].acquire_lock("row", "EX")
    cluster.start_node(1)
    assert not cluster.connect(1).can_lock("row")
    clients[1].close()
    wait_until(lambda: clients[0].get_info()["connected_clients"] == 199, "one client has left")
    assert cluster.connect(0).run_command("PING") == "PONG"


def test_descriptor_table_does_not_grow_with_the_connections(create_cluster):
    """Each growth blocks the engine's thread for 10 to 30 ms if it attaches a process meanwhile."""
    cluster = create_cluster(1, TOLERANT_TIMING)
    cluster.start_disk()
    cluster.start_node(0, prefix=["prlimit", "--nofile=64:1000"])

    def read_table_size():
        with open(f"/proc/{cluster.nodes[0].pid}/status") as status_file:
            return next(line for line in status_file if line.startswith("FDSize:"))

    initial_size = read_table_size()
    clients = [cluster.connect(0) for _ in range(600)]
    assert clients[-1].run_command("PING") == "PONG"
    assert read_table_size() == initial_size


def test_accepts_again_after_running_out_of_descriptors(create_cluster):
    cluster = create_cluster(1, TOLERANT_TIMING).start()
    holder = cluster.connect(0)
    holder.acquire_lock("row", "EX")
    process_id = cluster.nodes[0].pid
    limits = resource.prlimit(process_id, resource.RLIMIT_NOFILE)
    resource.prlimit(process_id, resource.RLIMIT_NOFILE, (8, limits[1]))
    client = cluster.connect(0)
    client.send_command("PING")
    assert not client.has_input(0.3)
    assert holder.run_command("PING") == "PONG"
    resource.prlimit(process_id, resource.RLIMIT_NOFILE, limits)
    assert client.read_reply() == "PONG"


def test_node_limit_gives_tryagain(create_cluster):
    cluster = create_cluster(1, TOLERANT_TIMING + "[limits]\nmax_lock_count = 10\n").start()
    client = cluster.connect(0)
    replies = client.run_pipeline([("LOCK", index, "EX", "NOWAIT") for index in range(12)])
    assert list(map(get_error_code, replies)) == [None] * 10 + ["TRYAGAIN"] * 2
    assert client.run_command("UNLOCKALL") == 10
    assert client.can_lock("row")
