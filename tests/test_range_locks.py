"""Range locks through the socket, the Python clients and the operator commands."""

import asyncio
import signal

import pytest

import interlock
import interlock.aio
from interlock import KeyRange
from support.operator_commands import connect_session, get_report, get_text
from support.resp import get_error_code
from support.waiting import wait_until


def can_lock_range(client, name, *range_option, mode="EX"):
    reply = client.run_command("LOCK", name, mode, "NOWAIT", "NOTXN", *range_option)
    if isinstance(reply, int):
        client.run_command("UNLOCK", reply)
    else:
        assert reply.code == "CONFLICT"
    return isinstance(reply, int)


def test_socket_locks_byte_and_integer_ranges(cluster, name):
    holder, other = cluster.connect(0), cluster.connect(1, 3)
    holder.acquire_lock(name, "EX", "INTRANGE", -3, 7)
    holder.acquire_lock(name, "PR", "RANGE", b"\xf0\0", "")
    assert not can_lock_range(other, name, "INTRANGE", 6, 8)
    assert not can_lock_range(other, name, "RANGE", b"\xff", "")
    assert not can_lock_range(other, name, mode="CR")
    assert can_lock_range(other, name, "INTRANGE", "-inf", -3)
    assert can_lock_range(other, name, "INTRANGE", 7, "+inf", mode="PR")
    assert can_lock_range(other, name, "RANGE", b"\xe0", b"\xf0\0")


@pytest.mark.parametrize(("option", "text"), [
    (("RANGE", "a", "a"), "empty"),
    (("INTRANGE", 3, 3), "empty"),
    (("INTRANGE", "-inf", -1 << 63), "empty"),
    (("RANGE", "b", "a"), "reversed"),
    (("RANGE", "a" * 128, ""), "127"),
    (("INTRANGE", "+inf", 3), "64-bit integer or -inf"),
    (("INTRANGE", 0, 1 << 63), "64-bit integer or +inf"),
    (("RANGE", "a"), "begin and end"),
    (("RANGE", "a", "b", "INTRANGE", 1, 2), "one RANGE or INTRANGE"),
])
def test_invalid_range_gets_an_error_and_changes_nothing(cluster, name, option, text):
    client = cluster.connect(0)
    for command in ("LOCK", "LOCK.ATLEAST"):
        reply = client.run_command(command, name, "EX", *option)
        assert reply.code == "ERR" and text in reply.message
    assert cluster.connect(1).can_lock(name)


def test_range_lock_keeps_its_range_and_has_no_value(cluster, name):
    client = cluster.connect(0)
    lock_id = client.acquire_lock(name, "EX", "RANGE", "a", "c")
    assert get_error_code(client.run_command("CONVERT", lock_id, "PR", "RANGE", "a", "b")) == "ERR"
    assert "range" in client.run_command("VALUE.SET", lock_id, "new").message
    assert "range" in client.run_command("PAGE.GET", lock_id).message
    assert client.run_command("LOCK.TOKEN", lock_id) > 0


def test_python_holds_rolls_back_and_adopts_ranges(cluster, name):
    with (interlock.Client(cluster.get_socket_file(0)) as first,
          interlock.Client(cluster.get_socket_file(1)) as second):
        transaction = first.begin_transaction()
        lock, _ = transaction.hold_at_least(name, "PR", key_range=KeyRange(3, 7))
        savepoint = transaction.create_savepoint()
        assert transaction.hold_at_least(name, "EX", key_range=KeyRange(3, 7)) == (lock, "PR")
        assert transaction.hold_at_least(name, "EX", key_range=KeyRange(7, None))[1] is None
        with pytest.raises(interlock.ConflictError):
            second.acquire(name, "CR", no_wait=True, key_range=KeyRange(100, 101))
        transaction.roll_back_to(savepoint)
        second.acquire(name, "PR", no_wait=True, key_range=KeyRange(6, 8)).release()
        assert [details.key_range for details in second.query_resource(name)] == [KeyRange(3, 7)]

        transaction.prepare(name)
        transaction.end(orphan=True)
        with second.adopt_prepared_transaction(name) as adopted:
            assert [lock.key_range for lock in adopted.get_adopted_locks()] == [KeyRange(3, 7)]
            adopted.end()


def test_asyncio_client_waits_for_overlapping_range(cluster, name):
    async def run_clients():
        async with (await interlock.aio.connect(cluster.get_socket_file(0)) as first,
                    await interlock.aio.connect(cluster.get_socket_file(1)) as second):
            async with first.acquire(name, "EX", key_range=KeyRange("a", "c")):
                waiter = await second.request_lock(name, "EX", key_range=KeyRange("b", "d"))
                assert await waiter.wait_until_queued()
                await first.acquire(name, "EX", no_wait=True, key_range=KeyRange("d", None))
            assert await waiter.wait_for_grant()

    asyncio.run(run_clients())


@pytest.mark.parametrize(("begin", "end"), [(3, 3), ("b", "a"), (None, ""), ("a" * 128, None),
                                            (0, 1 << 63), (None, -1 << 63), ("a", 5)])
def test_python_refuses_invalid_range(begin, end):
    with pytest.raises(ValueError, match="range|key"):
        KeyRange(begin, end)


def test_operator_commands_show_ranges(create_cluster):
    cluster = create_cluster(2).start()
    blocker, neighbour, waiter = (
        connect_session(cluster, node_id, label)
        for node_id, label in ((0, "blocker"), (0, "neighbour"), (1, "waiter")))
    blocker.acquire_lock("seat", "EX", "INTRANGE", 0, 3)
    neighbour.acquire_lock("seat", "EX", "INTRANGE", 8, "+inf")
    waiter.acquire_lock("seat", "EX", "INTRANGE", 5, 8)
    waiter.queue_lock("seat", "PR", "INTRANGE", 2, 4)

    assert {lock["range"] for lock in get_report(cluster, "locks")["locks"]} == {
        "[0, 3)", "[8, +inf)", "[5, 8)", "[2, 4)"}
    assert "[8, +inf)" in get_text(cluster, "locks")
    assert [root["label"] for root in get_report(cluster, "blockers")["root_blockers"]] == [
        "blocker"]
    assert "[0, 3)" in get_text(cluster, "blockers")
    assert "[2, 4)" in get_text(cluster, "top")

    blocker.run_command("LOCK", "seat", "EX", "INTRANGE", 7, 8, "ASYNC")
    wait_until(lambda: get_report(cluster, "deadlocks")["deadlocks"], "the cycle is logged")
    text = get_text(cluster, "deadlocks")
    assert "[7, 8)" in text and "[2, 4)" in text


def test_prepared_ranges_outlast_a_crash_of_every_node(create_cluster):
    cluster = create_cluster(2).start()
    client = cluster.connect(1)
    client.acquire_lock("seat", "EX", "RANGE", "a", "c")
    client.acquire_lock("seat", "EX", "RANGE", "e", "")
    assert client.run_command("TXN.PREPARE", "xa") == "OK"
    for node_id in range(2):
        cluster.stop_node(node_id, signal.SIGKILL)
    for node_id in range(2):
        cluster.spawn_node(node_id)
    cluster.wait_for_members([0, 1])

    client = cluster.connect(0)
    client.acquire_lock("seat", "EX", "NOTXN", "RANGE", "c", "e")
    assert not can_lock_range(client, "seat", "RANGE", "b", "c")
    assert {lock["range"] for lock in get_report(cluster, "prepared", "--id", "xa")["locks"]
            } == {'["a", "c")', '["e", +inf)'}
    _, locks = client.run_command("TXN.ADOPT", "xa")
    assert sorted(lock[3] for lock in locks) == [[b"a", b"c"], [b"e", b""]]


def test_range_is_unsupported_until_the_upgrade_is_finalized(create_cluster):
    cluster = create_cluster(2).set_initial_protocol_version(7).start()
    with interlock.Client(cluster.get_socket_file(0)) as client:
        with pytest.raises(interlock.UnsupportedError, match="range locks"):
            client.acquire("seat", "EX", key_range=KeyRange(3, 7))
        assert cluster.connect(1).can_lock("seat")
        cluster.finalize_upgrade()
        client.acquire("seat", "EX", key_range=KeyRange(3, 7))
