"""Prepared transactions through the socket, the Python clients and the operator commands."""

import asyncio

import pytest

import interlock
import interlock.aio
from support.operator_commands import (HOSTILE_BYTES, HOSTILE_TEXT, get_report, get_text,
                                       run_operator)
from support.prepared_load import (Transaction, list_entries, list_global_ids, prepare_transaction,
                                   run_checked)
from support.resp import get_error_code
from support.waiting import wait_until


def prepare_orphan(cluster, global_id, lock_count=2):
    client = cluster.connect(1)
    assert client.run_command("TXN.LABEL", "sale") == "OK"
    transaction = Transaction(global_id, [f"row/{index:04}" for index in range(lock_count)])
    prepare_transaction(client, transaction)
    run_checked(client, "TXN.END", "ORPHAN")
    return transaction


def wait_for_orphan(client, global_id):
    wait_until(lambda: list_entries(client, "PREPARED.LIST", "PREFIX", global_id)[0]["is_orphan"],
               f"no session holds {global_id}")


def test_closed_connection_leaves_it_for_adoption_on_another_node(cluster):
    first, second = cluster.connect(1), cluster.connect(2, protocol=3)
    transaction_id = first.run_command("TXN.BEGIN")
    first.acquire_lock("outside", "EX", "NOTXN")
    token = first.run_command("LOCK.TOKEN", first.acquire_lock("row", "EX"))
    assert first.run_command("TXN.PREPARE", "xa") == "OK"
    [entry] = second.run_command("PREPARED.LIST")
    assert (entry[b"global_id"], entry[b"transaction"], entry[b"node"], entry[b"is_orphan"]) == (
        b"xa", transaction_id, 1, 0)
    for command in ("TXN.ADOPT", "PREPARED.END"):
        reply = second.run_command(command, "xa")
        assert reply.code == "CONFLICT" and "a session holds" in reply.message
    first.close()
    wait_for_orphan(cluster.connect(0), "xa")

    adopted_id, [(lock_id, name, mode)] = second.run_command("TXN.ADOPT", "xa")
    assert (adopted_id, name, mode) == (transaction_id, b"row", b"EX")
    assert second.run_command("TXN.ID") == transaction_id
    assert second.run_command("LOCK.TOKEN", lock_id) > token
    assert second.run_command("DISK.WRITE", 0, "sold", "row") == "OK"
    assert second.run_command("TXN.END") == 1
    assert list_global_ids(cluster.connect(0)) == [] and cluster.connect(0).can_lock("row")


def test_bad_input_gets_an_error_that_names_the_cause(cluster):
    prepare_orphan(cluster, "used")
    client = cluster.connect(0)
    for command, code, text in [
            (("TXN.PREPARE", "xa"), "ERR", "locks above NL"),
            (("TXN.PREPARE", ""), "ERR", "global ID has 1 to 255 bytes"),
            (("TXN.ADOPT", "x" * 256), "ERR", "1 to 255 bytes"),
            (("TXN.ADOPT", "use"), "CONFLICT", "no prepared transaction"),
            (("PREPARED.END", ""), "ERR", "1 to 255 bytes"),
            (("PREPARED.LIST", "used"), "ERR", "expected PREFIX prefix"),
            (("LOCK", "mine", "EX"), None, ""),
            (("TXN.ADOPT", "used"), "ERR", "already has locks"),
            (("TXN.PREPARE", "used"), "CONFLICT", "has this global ID")]:
        reply = client.run_command(*command)
        assert get_error_code(reply) == code and text in str(reply), (command, reply)
    assert not cluster.connect(2).can_lock("mine")
    assert client.run_pipeline([("PREPARED.END", "used")] * 2) == [3, 0]


def test_one_of_competing_adoptions_gets_every_lock(cluster):
    transaction = prepare_orphan(cluster, "xa", lock_count=1500)
    clients = [cluster.connect(node_id % 3) for node_id in range(6)]
    for _ in range(3):
        for client in clients:
            client.send_command("TXN.ADOPT", "xa")
        replies = [client.read_reply() for client in clients]
        assert sorted(str(get_error_code(reply)) for reply in replies) == [
            *["CONFLICT"] * 5, "None"]
        counts = [client.run_command("TXN.END", "ORPHAN") for client in clients]
        assert sorted(counts) == [0] * 5 + [len(transaction.list_locks())]
    assert clients[0].run_command("PREPARED.END", "xa") == 1501


def test_connection_that_closes_during_its_adoption_returns_every_lock(cluster):
    prepare_orphan(cluster, "xa", lock_count=1500)
    observer = cluster.connect(0)
    for ping_count in range(0, 200, 20):
        with cluster.connect(2) as client:
            client.send_command("TXN.ADOPT", "xa")
            for _ in range(ping_count):
                observer.run_command("PING")
        wait_until(lambda: cluster.get_info(2)["connected_clients"] == 1, "the session has ended")
        wait_for_orphan(observer, "xa")
    assert wait_until(lambda: observer.run_command("PREPARED.END", "xa") == 1501, "it has ended")


def test_python_block_leaves_a_prepared_transaction_in_force(cluster):
    with (interlock.Client(cluster.get_socket_file(1), name="sale") as client,
          interlock.Client(cluster.get_socket_file(2)) as other):
        with pytest.raises(KeyError), client.begin_transaction() as transaction:
            transaction.acquire("row", "EX")
            transaction.prepare("xa/1")
            raise KeyError
        with client.begin_transaction() as refused:
            refused.acquire("refused", "EX", persistent=True)
            with pytest.raises(interlock.ConflictError, match="has this global ID"):
                refused.prepare("xa/1")
        assert [lock.name for lock in other.list_orphans()] == [b"row"]
        [prepared] = other.list_prepared_transactions("xa/")
        assert (prepared.global_id, prepared.transaction_id) == (b"xa/1", transaction.id)
        assert prepared.label == "sale" and prepared.is_orphan
        with pytest.raises(interlock.ConflictError):
            other.adopt_prepared_transaction("xa/2")

        with other.adopt_prepared_transaction("xa/1") as adopted:
            assert adopted.id == transaction.id
            [lock] = adopted.get_adopted_locks()
            assert (lock.name, lock.mode) == (b"row", interlock.Mode.EX)
            assert adopted.hold_at_least("row", "PR") == (lock, interlock.Mode.EX)
        assert [lock.name for lock in client.list_prepared_locks("xa/1")] == [b"row"]
        with client.adopt_prepared_transaction("xa/1") as adopted:
            adopted.end()
        assert not other.end_prepared_transaction("xa/1")


@pytest.mark.bug("CLIENT-60")
def test_python_end_after_the_block_of_a_prepared_transaction_is_refused(cluster):
    async def prepare_and_end_late():
        async with interlock.aio.connect(cluster.get_socket_file(2)) as client:
            async with client.begin_transaction() as transaction:
                await transaction.acquire("second", "EX")
                await transaction.prepare("xa/2")
            with pytest.raises(interlock.CommandError, match="end_prepared_transaction"):
                await transaction.end()

    asyncio.run(prepare_and_end_late())
    with interlock.Client(cluster.get_socket_file(1)) as client:
        with client.begin_transaction() as transaction:
            transaction.acquire("first", "EX")
            transaction.prepare("xa/1")
        with pytest.raises(interlock.CommandError, match="end_prepared_transaction"):
            transaction.end()
        transaction.end(orphan=True)
        assert client.end_prepared_transaction("xa/1") and client.end_prepared_transaction("xa/2")
        with client.begin_transaction() as transaction:
            transaction.acquire("first", "EX")
            transaction.prepare("xa/1")
            transaction.end()
        transaction.end()
        assert client.list_prepared_transactions() == []


def test_python_lock_block_leaves_a_prepared_lock_with_its_transaction(cluster):
    observer = cluster.connect(0)

    def list_names():
        return [entry["name"] for entry in list_entries(observer, "PREPARED.LOCKS", "xa")]

    async def adopt_and_end():
        async with (interlock.aio.connect(cluster.get_socket_file(2)) as client,
                    client.adopt_prepared_transaction("xa") as adopted):
            async with adopted.get_adopted_locks()[0], adopted.acquire("later", "EX"):
                pass
            assert list_names() == ["fare", "seat"] and observer.can_lock("later")
            await adopted.end()

    with interlock.Client(cluster.get_socket_file(1)) as client:
        with client.begin_transaction() as transaction, transaction.acquire("fare", "PR"):
            with transaction.acquire("refused", "EX"), pytest.raises(interlock.CommandError):
                transaction.prepare("")
            with pytest.raises(KeyError), transaction.acquire("seat", "EX") as seat:
                transaction.prepare("xa")
                raise KeyError
            assert seat.mode == interlock.Mode.EX
            with transaction.acquire("later", "EX"):
                pass
            assert observer.can_lock("later")
    assert list_names() == ["fare", "seat"]
    asyncio.run(adopt_and_end())
    assert list_names() == [] and observer.can_lock("fare")


def test_cancelled_asyncio_adoption_returns_the_transaction(cluster):
    async def run():
        async with interlock.aio.connect(cluster.get_socket_file(1)) as client:
            async with client.begin_transaction() as transaction:
                await transaction.acquire("row", "EX")
                await transaction.prepare(b"\xff")
            for delay in (0, 0, 0.0005, 0.001, 0.002, 0.005):
                task = asyncio.ensure_future(client.adopt_prepared_transaction(b"\xff"))
                await asyncio.sleep(delay)
                task.cancel()
                await asyncio.wait([task])
                if not task.cancelled():
                    await task.result().end(orphan=True)
                assert [entry.is_orphan for entry in await client.list_prepared_transactions()] == [
                    True]
            async with client.adopt_prepared_transaction(b"\xff") as adopted:
                assert await adopted.get_adopted_locks()[0].get_fencing_token() > 0
            assert len(await client.list_prepared_locks(b"\xff")) == 1
            assert await client.end_prepared_transaction(b"\xff")

    asyncio.run(run())


def test_operator_lists_and_ends_them(cluster):
    assert get_text(cluster, "prepared") == "No prepared transaction matches.\n"
    prepare_orphan(cluster, HOSTILE_BYTES)
    holder = cluster.connect(2)
    prepare_transaction(holder, Transaction("xa/held", ["held"]))
    report = get_report(cluster, "prepared")
    assert [(entry["global_id"], entry["state"], entry["node"])
            for entry in report["transactions"]] == [(HOSTILE_TEXT, "orphan", None),
                                                     ("xa/held", "held", 2)]
    assert get_report(cluster, "prepared", "--prefix", "xa/")["match_count"] == 1
    assert "Showing 1 of 2." in get_text(cluster, "prepared", "--limit", 1)
    rows = get_text(cluster, "prepared", "--id", HOSTILE_TEXT).splitlines()[1:]
    assert [row.split()[:3] for row in rows] == [
        ["row/0000", "EX", "orphan"], ["row/0001", "EX", "orphan"], ["table", "CW", "orphan"]]

    assert "a session holds" in run_operator(cluster, "end-prepared", "xa/held", status=1).stderr
    assert "1 to 255 bytes" in run_operator(cluster, "end-prepared", "x" * 256, status=2).stderr
    assert get_text(cluster, "end-prepared", HOSTILE_TEXT) == "Released 3 locks.\n"
    assert get_report(cluster, "end-prepared", HOSTILE_TEXT, status=1) == {"released_count": 0}
    wait_until(lambda: f"end-prepared`: global_id={HOSTILE_TEXT}" in cluster.read_log("node-0"),
               "the node has logged the end")
    assert holder.run_command("TXN.END") == 2
