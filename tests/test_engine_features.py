"""Fencing tokens, savepoints, resource queries, orphans and values across restarts, as the socket,
the Python clients and the operator commands provide them."""

import asyncio
import signal

import pytest

import interlock
import interlock.aio
from interlock import Mode
from support.cluster import TOLERANT_TIMING, run_interlock
from support.operator_commands import connect_session, get_report
from support.resp import get_error_code
from support.waiting import TIMEOUT, wait_until


def get_next_token(client, name):
    lock_id = client.acquire_lock(name, "EX")
    token = client.run_command("LOCK.TOKEN", lock_id)
    assert client.run_command("UNLOCK", lock_id) == "OK"
    return token


def wait_for_orphans(client, count):
    wait_until(lambda: len(client.run_command("ORPHAN.LIST")) == count, f"{count} orphans exist")


def test_rollback_ends_requests_and_reports_each_changed_lock(cluster, name):
    client, other = cluster.connect(0, 3), cluster.connect(1)
    other.keep_value(name)
    other.acquire_lock(f"{name}/shared", "PR")
    table, shared = client.acquire_lock(name, "CR"), client.acquire_lock(f"{name}/shared", "CR")
    savepoint = client.run_command("TXN.SAVEPOINT")
    client.run_command("LOCK.ATLEAST", name, "EX")
    client.run_command("LOCK.ATLEAST", f"{name}/shared", "PR")
    client.run_command("LOCK.ATLEAST", f"{name}/shared", "EX", "ASYNC")
    assert client.read_outcome() == ("queued", shared, "EX")
    rows = client.run_pipeline([("LOCK", f"{name}/{index}", "EX") for index in range(1500)])
    client.acquire_lock(f"{name}/cached", "EX", "NOTXN")

    changes = dict(client.run_command("TXN.ROLLBACK", savepoint, "INVALIDATE"))
    assert changes == {table: b"CR", shared: b"CR", **dict.fromkeys(rows)}
    assert client.read_outcome() == ("failed", shared, "CANCELLED")
    assert other.can_lock(f"{name}/0") and other.can_lock(f"{name}/1499")
    assert not other.can_lock(name) and not other.can_lock(f"{name}/cached")
    assert other.run_command("VALUE.GET", other.acquire_lock(name, "PW", "NOWAIT")) is None
    assert get_error_code(client.run_command("DISK.WRITE", 0, "x", name)) == "ERR"
    assert client.run_command("TXN.ROLLBACK", savepoint) == []
    assert client.run_command("TXN.END") == 2
    assert get_error_code(client.run_command("TXN.ROLLBACK", savepoint)) == "ERR"


def test_invalid_arguments_are_refused(cluster, name):
    client = cluster.connect(0)
    lock_id = client.acquire_lock(name, "PR")
    for command in [("LOCK.TOKEN", lock_id), ("LOCK.TOKEN", 1), ("LOCK.QUERY", "n" * 256),
                    ("ORPHAN.PURGE",), ("ORPHAN.PURGE", "NAME", ""), ("ORPHAN.LIST", "NAME"),
                    ("ORPHAN.LIST", "TXN", "7"), ("TXN.ROLLBACK", "x"), ("TXN.ROLLBACK", 1),
                    ("CONVERT", lock_id, "EX", "ADOPT"), ("UNLOCK", lock_id, "ORPHAN", "ORPHAN")]:
        assert get_error_code(client.run_command(*command)) == "ERR", command
    assert get_error_code(client.run_command("LOCK", name, "PR", "ADOPT")) == "CONFLICT"


def test_blocking_client_resolves_prepared_transaction(cluster, name):
    with interlock.Client(cluster.get_socket_file(0)) as client:
        transaction = client.begin_transaction()
        transaction_id = transaction.id
        lock = transaction.acquire(name, Mode.PW, persistent=True)
        savepoint = transaction.create_savepoint()
        token = transaction.hold_at_least(name, Mode.EX)[0].get_fencing_token()
        undone = transaction.acquire(f"{name}/undone", Mode.EX, persistent=True)
        transaction.roll_back_to(savepoint)
        assert (lock.mode, undone.mode) == (Mode.PW, None)
    with interlock.Client(cluster.get_socket_file(1)) as client:
        [orphan] = wait_until(client.list_orphans, "the lock is an orphan")
        assert (orphan.name, orphan.transaction_id) == (name.encode(), transaction_id)
        assert client.query_resource(name) == [orphan]
        with pytest.raises(interlock.ConflictError):
            client.acquire(name, Mode.PR, no_wait=True)
        transaction = client.begin_transaction(join_id=transaction_id)
        assert transaction.adopt_orphan(name, Mode.PW).get_fencing_token() > token
        assert client.list_orphans() == []
        transaction.end(orphan=True)
        assert len(client.purge_orphans(transaction_id=transaction_id)) == 1


def test_asyncio_client_has_the_same_calls(cluster, name):
    async def run_calls():
        async with interlock.aio.connect(cluster.get_socket_file(0)) as client:
            transaction = await client.begin_transaction()
            lock = await transaction.acquire(name, Mode.EX, persistent=True)
            token = await lock.get_fencing_token()
            savepoint = await transaction.create_savepoint()
            await transaction.acquire(f"{name}/undone", Mode.EX, persistent=True)
            await transaction.roll_back_to(savepoint)
            await transaction.end(orphan=True)
            assert await client.list_orphans() == await client.query_resource(name) != []
            lock = await client.adopt_orphan(name, Mode.EX)
            assert await lock.get_fencing_token() > token
            await lock.release(orphan=True)
            assert len(await client.purge_orphans(name)) == 1

    asyncio.run(asyncio.wait_for(run_calls(), TIMEOUT))


def test_large_transaction_is_orphaned_and_purged_by_prefix(cluster, name):
    client, other = cluster.connect(0), cluster.connect(1)
    client.run_pipeline([("LOCK", f"{name}/{index}", "EX", "PERSISTENT") for index in range(2500)])
    client.close()
    wait_until(lambda: sum(cluster.get_info(node_id)["orphan_count"] for node_id in cluster.nodes)
               == 2500, "every lock is an orphan")
    wait_for_orphans(other, 2500)
    assert len(other.run_command("ORPHAN.PURGE", "PREFIX", f"{name}/1")) == 1111
    assert other.can_lock(f"{name}/1999") and not other.can_lock(f"{name}/2")
    assert get_report(cluster, "purge", "--prefix", name)["purged_count"] == 2500 - 1111


def test_operator_lists_and_purges_orphans_of_terminated_session(cluster, name):
    session, waiter = connect_session(cluster, 0, "prepared"), cluster.connect(1, 3)
    session.acquire_lock(name, "EX", "PERSISTENT")
    lock_id = waiter.queue_lock(name, "EX")
    get_report(cluster, "terminate", session.transaction)
    wait_for_orphans(waiter, 1)
    [orphan] = get_report(cluster, "locks", "--orphans")["locks"]
    assert (orphan["state"], orphan["label"]) == ("orphan", "prepared")
    assert get_report(cluster, "purge", "--txn", session.transaction)["purged_count"] == 1
    assert waiter.read_push() == ("granted", lock_id, "EX")
    assert get_report(cluster, "purge", "--name", name, status=1)["purged_count"] == 0


def test_orphan_and_token_order_outlast_node_crash(create_cluster):
    cluster = create_cluster(2).start()
    client = cluster.connect(0)
    token = client.run_command("LOCK.TOKEN", client.acquire_lock("@0/row", "EX", "PERSISTENT"))
    cluster.connect(1).run_command("LOCK.QUERY", "@0/row")  # Node 1 has the lock even if demoted.
    cluster.stop_node(0, signal.SIGKILL)
    cluster.wait_for_members([1])
    client = cluster.connect(1)
    assert not client.can_lock("@0/row", "CR")
    assert client.run_command("LOCK.TOKEN", client.acquire_lock("@0/row", "EX", "ADOPT")) > token


def test_token_rises_after_each_restore_of_one_backup(create_cluster):
    cluster = create_cluster(1, TOLERANT_TIMING.replace("5000", "300")).start()
    backup_file = cluster.directory / "backup.img"
    assert run_interlock("backup", backup_file, "--config", cluster.config_file).returncode == 0
    tokens = [get_next_token(cluster.connect(0), "row")]
    for _ in range(2):
        cluster.stop_node(0)
        cluster.disk.terminate()
        cluster.disk.wait(TIMEOUT)
        result = run_interlock("restore", backup_file, "--config", cluster.config_file)
        assert result.returncode == 0, result
        tokens.append(get_next_token(cluster.start().connect(0), "row"))
    assert tokens[0] < tokens[1] < tokens[2]


def test_rolling_restart_keeps_values_under_read_locks(create_cluster):
    cluster = create_cluster(3, TOLERANT_TIMING + "[policy]\nis_demotion_enabled = false\n").start()
    values = {f"page/{index}": str(index).encode() * (index % 3) for index in range(200)}
    writer = cluster.connect(1)
    for name, value in values.items():
        writer.keep_value(name, value, "PR")
    for node_id in range(3):
        cluster.connect((node_id + 1) % 3).run_pipeline([("LOCK", name, "PR") for name in values])
        assert cluster.stop_node(node_id) == 0
        cluster.start_node(node_id)
        cluster.wait_for_members(range(3))
    reader = cluster.connect(2)
    assert {name: reader.run_command("VALUE.GET", reader.acquire_lock(name, "PR"))
            for name in values} == values
