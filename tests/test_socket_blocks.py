"""MULTI, EXEC and DISCARD."""

import pytest

from support.resp import encode_command, get_error_code

OFFSET = 1024


@pytest.fixture
def client(cluster):
    """The four bytes at OFFSET are zero."""
    cluster.connect(0).run_pipeline([("DISK.UNGUARDED",), ("DISK.WRITE", OFFSET, bytes(4))])
    return cluster.connect(0, protocol=3)


def queue_update(client, name):
    replies = client.run_pipeline([("MULTI",), ("LOCK", name, "EX"),
                                   ("DISK.WRITE", OFFSET, "sold", name)])
    assert replies == ["OK", "QUEUED", "QUEUED"]


def has_changed_nothing(cluster, name):
    observer = cluster.connect(1)
    return observer.can_lock(name) and observer.run_command("DISK.READ", OFFSET, 4) == bytes(4)


def test_commands_run_at_exec_and_in_order(cluster, client, name):
    queue_update(client, name)
    client.socket.sendall(b"\r\n")
    assert client.run_pipeline([("UNLOCK", 1), ("UNLOCKALL",)]) == ["QUEUED"] * 2
    assert has_changed_nothing(cluster, name)
    (lock_id, written, refusal, count), pong = client.run_pipeline([("EXEC",), ("PING",)])
    assert (lock_id > 0, written, refusal.code, count, pong) == (True, "OK", "ERR", 1, "PONG")
    assert client.run_command("DISK.READ", OFFSET, 4) == b"sold"
    assert client.run_pipeline([("MULTI",), ("EXEC",)]) == ["OK", []]


@pytest.mark.parametrize("command", [
    ("SET", "key", 1), ("LOCK", "row"), ("MULTI",), ("ATTACH",), ("EXEC", "now")], ids=str)
def test_refused_command_aborts_the_block(cluster, client, name, command):
    queue_update(client, name)
    replies = client.run_pipeline([command, ("LOCK", name, "EX"), ("EXEC",), ("EXEC",)])
    assert list(map(get_error_code, replies)) == ["ERR", None, "EXECABORT", "ERR"]
    assert has_changed_nothing(cluster, name)


@pytest.mark.parametrize("ending", ["DISCARD", "QUIT"])
def test_block_without_exec_changes_nothing(cluster, client, name, ending):
    queue_update(client, name)
    assert client.run_command(ending) == "OK"
    if ending == "DISCARD":
        assert get_error_code(client.run_command("DISCARD")) == "ERR"
    else:
        pytest.raises(EOFError, client.read_reply)
    assert has_changed_nothing(cluster, name)


def test_block_beyond_the_size_limit_is_refused(cluster, client, name):
    queue_update(client, name)
    assert client.run_command("ECHO", bytes(16 << 20)) == "QUEUED"
    assert "limit is 33554432" in client.run_command("ECHO", bytes(16 << 20)).message
    assert get_error_code(client.run_command("EXEC")) == "EXECABORT"
    assert has_changed_nothing(cluster, name)


def test_push_follows_the_reply_to_exec(cluster, client, name):
    holder = cluster.connect(1, protocol=3)
    holder.acquire_lock(f"{name}/busy", "EX")
    client.send_pipeline([("MULTI",), ("LOCK", name, "EX", "ASYNC"), ("LOCK", f"{name}/busy", "EX"),
                          ("PING",), ("EXEC",)])
    assert holder.read_push()[0] == "blocking"
    holder.run_command("UNLOCKALL")
    assert [client.read_message() for _ in range(4)] == ["OK"] + ["QUEUED"] * 3
    lock_id, busy_id, pong = client.read_message()
    assert busy_id > 0 and pong == "PONG" and client.read_push() == ("granted", lock_id, "EX")


@pytest.mark.bug("SOCK-10")
def test_termination_leaves_no_partial_reply_to_exec(cluster, client, name):
    holder = cluster.connect(1, protocol=3)
    holder.acquire_lock(name, "EX")
    client_id = client.run_command("CLIENT", "ID")
    replies = client.run_pipeline([("MULTI",), ("PING",), ("LOCK", name, "EX")])
    assert replies == ["OK", "QUEUED", "QUEUED"]
    client.send_command("EXEC")
    assert holder.read_push()[0] == "blocking"
    assert cluster.connect(0).run_command("CLIENT", "KILL", "ID", client_id) == 1
    assert client.socket.recv(100) == b""


def test_block_with_replies_beyond_the_output_limit_completes(client):
    replies = client.run_pipeline([("MULTI",), *[("DISK.READ", 0, 8 << 20)] * 5, ("EXEC",)])
    assert list(map(len, replies[-1])) == [8 << 20] * 5


def test_pipeline_of_long_blocks(client, name):
    block = [("MULTI",), *[("LOCK", f"{name}/{index}", "EX") for index in range(600)],
             ("UNLOCKALL",), ("EXEC",)]
    client.socket.sendall(b"".join(encode_command(*command) for command in block) * 3)
    for _ in range(3):
        *_, replies = [client.read_reply() for _ in block]
        assert len(set(replies)) == 601 and replies[-1] == 600
