"""DISK.WRITE runs only under a lock of its own connection."""

import re

import pytest
import redis

from support.cluster import REPOSITORY
from support.resp import get_error_code

OFFSET = 512


@pytest.fixture
def writer(cluster):
    """A connection without locks. The four bytes at OFFSET are zero."""
    cluster.connect(0).run_pipeline([("DISK.UNGUARDED",), ("DISK.WRITE", OFFSET, bytes(4))])
    return cluster.connect(0, protocol=3)


def can_write(client, *name):
    """Attempts a write, and checks that the disk agrees with the reply."""
    old = client.run_command("DISK.READ", OFFSET, 4)
    new = (int.from_bytes(old) + 1).to_bytes(4)
    reply = client.run_command("DISK.WRITE", OFFSET, new, *name)
    assert reply == "OK" or (reply.code == "ERR" and "nothing was written" in reply.message)
    assert client.run_command("DISK.READ", OFFSET, 4) == (new if reply == "OK" else old)
    return reply == "OK"


@pytest.mark.parametrize("command", [["LOCK"], ["LOCK", "NOTXN"], ["LOCK.ATLEAST"]], ids=" ".join)
@pytest.mark.parametrize("mode", ["NL", "CR", "CW", "PR", "PW", "EX"])
def test_write_needs_a_write_mode(writer, name, command, mode):
    writer.run_command(command[0], name, mode, *command[1:])
    assert can_write(writer, name) == (mode in ("CW", "PW", "EX"))
    for other_name in (name[:-1], name + "\0", "", "x" * 1000):
        assert not can_write(writer, other_name)
    writer.run_command("UNLOCKALL")
    assert not can_write(writer, name)


def test_lock_of_another_connection_or_a_pending_request_is_no_guard(cluster, writer, name):
    holder = cluster.connect(0)
    holder.acquire_lock(name, "EX")
    assert can_write(holder, name)
    lock_id = writer.queue_lock(name, "EX")
    assert not can_write(writer, name)
    holder.run_command("UNLOCKALL")
    assert writer.read_outcome() == ("granted", lock_id, "EX")
    assert can_write(writer, name) and not can_write(holder, name)


def test_guard_follows_conversions(cluster, writer, name):
    lock_id = writer.acquire_lock(name, "PR")
    writer.run_command("LOCK.ATLEAST", name, "CW")
    assert can_write(writer, name)
    replies = writer.run_pipeline([("CONVERT", lock_id, "PR", "ASYNC"),
                                   ("DISK.WRITE", OFFSET, "late", name)])
    assert get_error_code(replies[1]) == "ERR"
    assert writer.read_outcome() == ("granted", lock_id, "PR")
    writer.run_command("CONVERT", lock_id, "CW")
    cluster.connect(1).acquire_lock(name, "CW")
    # The grant of PR could end CW while the write is in flight.
    for mode, expected in (("PR", False), ("EX", True)):
        writer.queue_conversion(lock_id, mode)
        assert can_write(writer, name) == expected
        assert writer.run_command("CANCEL", lock_id) == 1
        assert writer.read_outcome() == ("failed", lock_id, "CANCELLED")
        assert can_write(writer, name)


def test_any_of_several_locks_on_a_name_is_a_guard(writer, name):
    lock_ids = [writer.acquire_lock(name, mode) for mode in ("CW", "CW", "NL")]
    for lock_id, expected in zip(lock_ids, (True, True, False)):
        assert can_write(writer, name) == expected
        writer.run_command("UNLOCK", lock_id)


def test_guard_is_found_among_many_locks(writer):
    writer.run_pipeline([("LOCK", f"many/{index}", "EX") for index in range(3000)])
    assert can_write(writer, "many/0") and not can_write(writer, "many/3000")


def test_unguarded_form_is_enabled_per_connection(cluster, writer, name):
    message = writer.run_command("DISK.WRITE", OFFSET, "x").message
    assert "DISK.WRITE offset bytes name" in message and "DISK.UNGUARDED" in message
    writer.acquire_lock(name, "EX")
    assert not can_write(writer)
    assert can_write(writer.allow_unguarded_writes())
    assert not can_write(writer, "other") and not can_write(cluster.connect(0))


@pytest.mark.parametrize("options", [["NOWAIT"], ["TIMEOUT", 10]], ids=len)
def test_pipelined_write_is_refused_after_its_lock_fails(cluster, writer, name, options):
    cluster.connect(1).acquire_lock(name, "EX")
    replies = writer.run_pipeline([
        ("LOCK", name, "EX", *options), ("DISK.WRITE", OFFSET, "late", name),
        ("DISK.WRITE", OFFSET, "late"), ("DISK.READ", OFFSET, 4)])
    assert list(map(get_error_code, replies[1:3])) == ["ERR", "ERR"] and replies[3] == bytes(4)


@pytest.mark.parametrize("reconnecting_command", ["DISK.READ", "CONVERT", "DISK.WRITE", None])
def test_documented_examples_write_nothing_after_a_reconnection(cluster, monkeypatch,
                                                                reconnecting_command):
    def execute_after_reconnection(client, *arguments):
        if arguments[0] == reconnecting_command:
            client.connection.disconnect()
        return execute_command(client, *arguments)

    observer = cluster.connect(1).allow_unguarded_writes()
    observer.run_command("DISK.WRITE", 4096, bytes(8192))
    execute_command = redis.Redis.execute_command
    monkeypatch.setattr(redis.Redis, "execute_command", execute_after_reconnection)
    monkeypatch.chdir(cluster.directory)
    page = next(REPOSITORY.glob("docs/**/socket-protocol.md")).read_text()
    booking, pipeline = re.findall(r"```python\n(.*?)```", page, re.DOTALL)
    namespace = {"redis": redis}
    if reconnecting_command:
        pytest.raises(redis.ResponseError, exec, booking, namespace)
    else:
        exec(booking, namespace)
    exec(pipeline, namespace)
    namespace["client"].connection_pool.disconnect()
    expected = bytes(4) if reconnecting_command else b"sold"
    assert observer.run_command("DISK.READ", 4096, 4) == expected
    assert observer.run_command("DISK.READ", 8192, 4) == b"4500"
