"""Lockspaces as operators, socket clients and Python see them. lockspace_test.cpp has the API."""

import asyncio
import contextlib
import os
import re
import signal
import subprocess
import urllib.request

import interlock
import interlock.aio
import pytest

from support.cluster import BINARY, TOLERANT_TIMING, Cluster, reserve_port, run_interlock
from support.operator_commands import get_codes, get_report, get_text, run_operator
from support.resp import get_error_code
from support.waiting import TIMEOUT, wait_until

OTHER_USER_ID = os.geteuid() + 54321
CHAIN_LENGTH = 40


@pytest.fixture(scope="module")
def shared_cluster():
    """Two nodes. Node 0 serves metrics at `.metrics_url`."""
    with reserve_port() as port, contextlib.closing(Cluster(2, TOLERANT_TIMING)) as cluster:
        address = "%s:%d" % port.getsockname()
        cluster.metrics_url = f"http://{address}/metrics"
        cluster.config_file.write_text(cluster.config_file.read_text().replace(
            "id = 0\n", f'id = 0\nmetrics_address = "{address}"\n'))
        yield cluster.start()


@pytest.fixture
def lockspace(cluster):
    """The name of a new lockspace that every user may open."""
    name = f"space-{len(list_lockspaces(cluster))}"
    create_lockspace(cluster, name)
    return name


def create_lockspace(cluster, name, *options):
    return get_report(cluster, "lockspace", "create", name, "--users", "all", *options)


def set_lockspace(cluster, name, *options):
    assert get_report(cluster, "lockspace", "set", name, *options)["outdated_nodes"] == []


def list_lockspaces(cluster, **options):
    report = get_report(cluster, "lockspace", "list", **options)
    return {entry["lockspace"]: entry for entry in report["lockspaces"]}


def connect_to(cluster, node_id, lockspace):
    client = cluster.connect(node_id, 3)
    assert client.run_command("SELECT", lockspace) == "OK"
    return client


def read_lockspace_metrics(cluster, lockspace):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(cluster.metrics_url, timeout=TIMEOUT) as response:
        pattern = rf'^interlock_lockspace_(\w+){{lockspace="{lockspace}"}} (.+)$'
        return {name: float(value)
                for name, value in re.findall(pattern, response.read().decode(), re.M)}


def test_new_lockspace_has_finite_quotas_and_no_disk_access(cluster):
    report = create_lockspace(cluster, "initial")
    assert report["settings"] == {
        "max_lock_count": 1_000_000, "max_transaction_count": 100_000,
        "max_pending_request_count": 100_000, "share": 100, "disk_access": "none",
        "has_recovery_handler": False, "user_ids": "all"}
    assert report["is_changed"] and not create_lockspace(cluster, "initial")["is_changed"]
    default = list_lockspaces(cluster)["default"]
    assert (default["max_lock_count"], default["disk_access"]) == (None, "read_write")
    assert re.search(r"^initial +0 +1000000 .* none +false +all$",
                     get_text(cluster, "lockspace", "list"), re.M)


@pytest.mark.parametrize("arguments, message", [
    (("create", "Reports", "--users", "all"), "1 to 32 characters"),
    (("create", "0", "--users", "all"), "reserved"),
    (("create", "reports"), "--users is required"),
    (("create", "reports", "--users", "no-such-user"), 'no user "no-such-user"'),
    (("create", "reports", "--users", ""), "no user"),
    (("create", "reports", "--users", ",".join(map(str, range(33)))), "at most 32 users"),
    (("create", "reports", "--users", "all", "--max-lock-count", "1,000"), "decimal number"),
    (("create", "reports", "--users", "all", "--max-lock-count", "-1"), "decimal number"),
    (("create", "reports", "--users", "all", "--max-lock-count", "configured"), "needs max_lock"),
    (("create", "reports", "--users", "all", "--max-lock-count", 100_000_001), "sum of max_lock"),
    (("create", "reports", "--users", "all", "--share", 0), "share is from 1"),
    (("create", "reports", "--users", "all", "--disk-access", "rw"), "read_only or read_write"),
    (("create", "default", "--users", "all"), "exists with other settings"),
    (("set", "reports", "--share", 1), "unknown lockspace reports"),
])
def test_invalid_change_is_refused_and_changes_nothing(cluster, arguments, message):
    lockspaces = list_lockspaces(cluster)
    result = run_operator(cluster, "lockspace", *arguments, status=None)
    assert result.returncode != 0 and message in result.stderr, result
    assert list_lockspaces(cluster) == lockspaces


def test_select_gives_a_connection_its_own_names(cluster, lockspace, name):
    first, second = connect_to(cluster, 0, lockspace), connect_to(cluster, 1, lockspace)
    default = cluster.connect(0, 3)
    assert "unknown lockspace missing" in default.run_command("SELECT", "missing").message
    lock_id = first.acquire_lock(name, "EX")
    assert default.can_lock(name) and not second.can_lock(name)
    assert default.run_command("LOCK.QUERY", name) == []
    assert "new connection" in first.run_command("SELECT", 0).message

    waiter = second.queue_lock(name, "PR")
    assert first.read_push() == ("blocking", lock_id, "PR")
    assert first.run_pipeline([("VALUE.SET", lock_id, "sold"), ("UNLOCK", lock_id)]) == ["OK"] * 2
    assert second.read_outcome() == ("granted", waiter, "PR")
    assert second.run_command("VALUE.GET", waiter) == b"sold"
    replies = first.run_pipeline([("LOCK", f"{name}/{index}", "EX") for index in range(600)])
    assert len(set(replies)) == 600 and first.run_command("UNLOCKALL") == 600


def test_quota_refuses_only_its_lockspace_and_changes_without_restart(cluster, lockspace, name):
    set_lockspace(cluster, lockspace, "--max-lock-count", 2)
    client, default = connect_to(cluster, 0, lockspace), cluster.connect(0)
    replies = client.run_pipeline([("LOCK", f"{name}/{index}", "EX") for index in range(4)])
    assert [get_error_code(reply) for reply in replies] == [None, None, "TRYAGAIN", "TRYAGAIN"]
    assert replies[2].message == (
        f"limit: lockspace {lockspace} has reached max_lock_count=2 on this node")
    assert default.can_lock(f"{name}/2")
    status = get_report(cluster, "status")
    assert status["problems"] == [] and "quota_reached" in get_codes(status["warnings"])
    metrics = read_lockspace_metrics(cluster, lockspace)
    assert [metrics[key] for key in ("locks", "max_locks", "transactions", "requests_total",
                                     "limit_refusals_total")] == [2, 2, 1, 2, 2]
    assert metrics["dispatch_seconds_total"] > 0
    assert read_lockspace_metrics(cluster, "default")["refusals_total"] == 0

    set_lockspace(cluster, lockspace, "--max-lock-count", 3)
    client.acquire_lock(f"{name}/2", "EX")


def test_disk_access_is_enforced(cluster, lockspace, name):
    client, default = connect_to(cluster, 0, lockspace), cluster.connect(0)
    for connection in client, default:
        connection.acquire_lock(name, "EX")
    assert default.run_command("DISK.WRITE", 0, "sold", name) == "OK"
    assert client.run_command("DISK.READ", 0, 4).code == "NOPERM"
    set_lockspace(cluster, lockspace, "--disk-access", "read_only")
    assert client.run_command("DISK.WRITE", 0, "free", name).code == "NOPERM"
    assert client.allow_unguarded_writes().run_command("DISK.WRITE", 0, "free").code == "NOPERM"
    assert client.run_command("DISK.READ", 0, 4) == b"sold"
    set_lockspace(cluster, lockspace, "--disk-access", "read_write")
    assert client.run_command("DISK.WRITE", 0, "free", name) == "OK"


def test_user_without_permission_can_neither_lock_list_nor_write(create_cluster):
    cluster = create_cluster(1, TOLERANT_TIMING).start()
    create_lockspace(cluster, "reports", "--disk-access", "read_write")
    connected = connect_to(cluster, 0, "reports").allow_unguarded_writes()
    lock_id = connected.acquire_lock("row", "PR")
    for lockspace in "reports", "default":
        set_lockspace(cluster, lockspace, "--users", OTHER_USER_ID)

    new = cluster.connect(0).allow_unguarded_writes()
    refusal = new.run_command("SELECT", "reports")
    assert (refusal.code, refusal.message) == (
        "NOPERM", f"uid {os.geteuid()} is not a user of lockspace reports")
    for client in new, connected:
        for command in [("LOCK", "seat", "EX"), ("CONVERT", lock_id, "EX"), ("LOCK.QUERY", "row"),
                        ("ORPHAN.LIST",), ("PREPARED.LIST",), ("LOCATE", "row"),
                        ("DISK.READ", 0, 4), ("DISK.WRITE", 0, "free"),
                        ("CONVERT", lock_id, "CW"), ("CONVERT", lock_id, "PR", "PERSISTENT")]:
            assert get_error_code(client.run_command(*command)) == "NOPERM", command
    assert new.run_command("CLIENT", "LIST") == b""
    assert new.run_command("CLIENT", "KILL", "PID", os.getpid()) == 0
    assert cluster.connect(0, is_dedicated=False).run_command("ATTACH", "reports").code == "NOPERM"
    with pytest.raises(interlock.PermissionDeniedError):
        interlock.Client(cluster.get_socket_file(0), lockspace="reports")
    assert [lock["name"] for lock in get_report(cluster, "locks")["locks"]] == ["row"]
    assert connected.run_command("UNLOCK", lock_id) == "OK"

    set_lockspace(cluster, "reports", "--users", f"{OTHER_USER_ID}, {os.geteuid()}")
    assert connected.can_lock("seat")


def test_removed_user_can_cancel_and_convert_down(cluster, lockspace):
    holder, waiter = connect_to(cluster, 0, lockspace), connect_to(cluster, 1, lockspace)
    held_id, queued_id = holder.acquire_lock("row", "EX"), waiter.queue_lock("row", "EX")
    set_lockspace(cluster, lockspace, "--users", "none")
    assert waiter.run_command("CANCEL", queued_id) == 1
    assert holder.run_command("CONVERT", held_id, "NL") == "OK"
    assert holder.run_command("CONVERT", held_id, "EX").code == "NOPERM"
    set_lockspace(cluster, lockspace, "--users", "all")
    assert connect_to(cluster, 1, lockspace).acquire_lock("row", "EX")


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can run a client as another user")
def test_user_is_the_peer_of_the_socket(create_cluster):
    cluster = create_cluster(1, TOLERANT_TIMING + '[sessions]\nsocket_mode = "0666"\n').start()
    cluster.directory.chmod(0o711)
    get_report(cluster, "lockspace", "create", "reports", "--users", OTHER_USER_ID)
    set_lockspace(cluster, "default", "--users", "root")
    result = subprocess.run(["redis-cli", "-s", cluster.get_socket_file(0)], user=OTHER_USER_ID,
                            input="LOCK row EX\nSELECT reports\nLOCK row EX\n", text=True,
                            capture_output=True, timeout=TIMEOUT, check=True)
    assert re.fullmatch(r"NOPERM uid \d+ is not a user of lockspace default\s+OK\s+\d+\s+",
                        result.stdout), result
    assert cluster.connect(0).run_command("SELECT", "reports").code == "NOPERM"


def test_python_clients_open_a_lockspace(cluster, lockspace, name):
    async def try_lock():
        async with interlock.aio.connect(cluster.get_socket_file(1), lockspace=lockspace) as other:
            await other.acquire(name, "EX", no_wait=True)

    with (interlock.Client(cluster.get_socket_file(0), lockspace=lockspace) as client,
          client.begin_transaction() as transaction):
        transaction.acquire(name, "EX")
        assert cluster.connect(1).can_lock(name)
        with pytest.raises(interlock.ConflictError):
            asyncio.run(try_lock())
        with pytest.raises(interlock.PermissionDeniedError):
            client.write_disk(0, b"free")
    with pytest.raises(interlock.CommandError, match="unknown lockspace missing"):
        interlock.Client(cluster.get_socket_file(0), lockspace="missing")


def test_operator_commands_show_the_lockspace(cluster, lockspace):
    first, second = connect_to(cluster, 0, lockspace), connect_to(cluster, 1, lockspace)
    cluster.connect(0).acquire_lock("row", "EX")
    first.acquire_lock("row", "EX")
    second.acquire_lock("fare", "EX")
    second.queue_lock("row", "EX")

    def list_names(entries):
        return [(entry["lockspace"], entry["name"]) for entry in entries]

    assert list_names(get_report(cluster, "locks", "--name", "row")["locks"]) == [
        ("default", "row"), (lockspace, "row"), (lockspace, "row")]
    assert list_names(get_report(cluster, "locks", "--lockspace", "default")["locks"]) == [
        ("default", "row")]
    assert re.search(rf"^{lockspace} +fare +granted", get_text(cluster, "locks"), re.M)
    refusal = run_operator(cluster, "locks", "--lockspace", "missing", status=2)
    assert "unknown lockspace missing" in refusal.stderr
    assert list_names(get_report(cluster, "blockers")["root_blockers"]) == [(lockspace, "row")]
    assert f"row in lockspace {lockspace}: 1 holder" in get_text(cluster, "blockers")
    top = get_report(cluster, "top", "--interval", 100)
    assert (lockspace, "row") in list_names(top["resources"])
    usage = next(entry for entry in top["lockspaces"] if entry["lockspace"] == lockspace)
    assert (usage["lock_count"], usage["pending_request_count"]) == (3, 1)
    assert re.search(rf"^{lockspace} +0 +3 +2 +1 ",
                     get_text(cluster, "top", "--interval", 100), re.M)
    waits = wait_until(lambda: get_report(cluster, "waits", "--lockspace", lockspace, "--name",
                                          "row")["waits"], "the wait is sampled")
    assert set(list_names(waits)) == {(lockspace, "row")}

    first.acquire_lock("fare", "EX", "ASYNC")
    deadlocks = wait_until(lambda: get_report(cluster, "deadlocks")["deadlocks"], "a deadlock")
    assert sorted(list_names(deadlocks[0]["cycle"])) == [(lockspace, "fare"), (lockspace, "row")]
    assert f"on row in lockspace {lockspace}" in get_text(cluster, "deadlocks", "--dot")
    wait_until(lambda: f'name="row" lockspace={lockspace}' in
               cluster.read_log("node-0") + cluster.read_log("node-1"), "the log names it")


def test_lockspaces_and_prepared_transactions_survive_a_cold_start(create_cluster):
    cluster = create_cluster(2, TOLERANT_TIMING).start()
    create_lockspace(cluster, "reports", "--max-lock-count", 7)
    for lockspace in "default", "reports":
        client = connect_to(cluster, 0, lockspace)
        client.acquire_lock(f"row/{lockspace}", "EX")
        assert client.run_command("TXN.PREPARE", "xa") == "OK"
        connect_to(cluster, 1, lockspace).acquire_lock("orphan", "EX", "PERSISTENT")
    for process in (*cluster.nodes.values(), cluster.disk):
        process.send_signal(signal.SIGSTOP)
    for process in (*cluster.nodes.values(), cluster.disk):
        process.kill()
        process.wait(TIMEOUT)
    cluster.start()

    assert list_lockspaces(cluster)["reports"]["max_lock_count"] == 7
    client = connect_to(cluster, 1, "reports")
    assert client.can_lock("row/default") and not client.can_lock("row/reports")
    assert [(entry["lockspace"], entry["global_id"])
            for entry in get_report(cluster, "prepared")["transactions"]] == [
        ("default", "xa"), ("reports", "xa")]
    assert get_report(cluster, "end-prepared", "xa")["released_count"] == 1
    assert get_report(cluster, "purge", "--lockspace", "reports", "--prefix", "or")[
        "purged_count"] == 1
    assert client.can_lock("orphan") and not cluster.connect(0).can_lock("orphan")
    [lock] = get_report(cluster, "prepared", "--lockspace", "reports", "--id", "xa")["locks"]
    assert lock["name"] == "row/reports"
    subprocess.run([BINARY, "adopt-prepared", "--socket", cluster.get_socket_file(0), "--lockspace",
                    "reports", "--end", "xa", "--", "true"], timeout=TIMEOUT, check=True)
    assert client.can_lock("row/reports")


def test_connection_keeps_its_lockspace_through_a_rejoin(create_cluster):
    cluster = create_cluster(2, TOLERANT_TIMING).start()
    create_lockspace(cluster, "reports")
    holder, idle = connect_to(cluster, 0, "reports"), connect_to(cluster, 0, "reports")
    remote = connect_to(cluster, 1, "reports")
    holder.acquire_lock("row", "EX")
    assert idle.can_lock("fare") and idle.run_command("TXN.END") == 0
    remote.acquire_lock("fare", "EX")
    incarnation = cluster.get_info(0)["incarnation"]
    run_operator(cluster, "evict", 0)
    wait_until(lambda: cluster.get_info(0)["incarnation"] > incarnation, "node 0 rejoins")
    cluster.wait_for_members([0, 1])

    assert holder.run_command("LOCK", "other", "EX").code == "FENCED"
    assert idle.can_lock("row") and not idle.can_lock("fare")


def test_creation_needs_a_finalized_upgrade(create_cluster):
    cluster = create_cluster(2, TOLERANT_TIMING).set_initial_protocol_version(7).start()
    for arguments in ("create", "reports", "--users", "all"), ("set", "default", "--share", 1):
        result = run_operator(cluster, "lockspace", *arguments, status=1)
        assert "interlock upgrade finalize" in result.stderr
    assert list(list_lockspaces(cluster)) == ["default"]
    holder = cluster.connect(0)
    holder.acquire_lock("row", "EX")
    cluster.finalize_upgrade()
    create_lockspace(cluster, "reports")
    assert connect_to(cluster, 1, "reports").can_lock("row")
    assert not cluster.connect(1).can_lock("row")


def build_chain(cluster, lockspace):
    """Returns a session for which a chain of others waits, and that chain."""
    head, partner = connect_to(cluster, 0, lockspace), connect_to(cluster, 1, lockspace)
    head.acquire_lock("head", "EX")
    head.acquire_lock("row/0", "EX")
    partner.acquire_lock("partner", "EX")
    partner.acquire_lock("fare", "EX")
    partner.run_command("TXN.COST", 1)
    partner.queue_lock("head", "EX")
    chain = [connect_to(cluster, 0, lockspace) for _ in range(CHAIN_LENGTH)]
    for index, session in enumerate(chain):
        session.acquire_lock(f"row/{index + 1}", "EX")
    for index, session in enumerate(chain):
        session.queue_lock(f"row/{index}", "EX")
    return head, chain


@pytest.mark.parametrize("thrashing_name, other_name", [("reports", "default"),
                                                        ("default", "reports")])
def test_thrashing_period_refuses_only_its_lockspace(create_cluster, thrashing_name, other_name):
    cluster = create_cluster(2, TOLERANT_TIMING).start()
    create_lockspace(cluster, "reports")
    head, chain = build_chain(cluster, thrashing_name)
    _, other_chain = build_chain(cluster, other_name)

    def close_cycle():
        head.run_command("LOCK", "partner", "EX")
        return head.get_info()["thrashing_refusal_count"] == 1

    def request_fare(session):
        return session.run_command("LOCK", "fare", "EX", "TIMEOUT", 50).code

    wait_until(close_cycle, "a thrashing period begins")
    wait_until(lambda: request_fare(chain[0]) == "TRYAGAIN", "a blocking transaction is refused")
    assert [request_fare(session) for session in other_chain[:10]] == ["TIMEOUT"] * 10
    wait_until(lambda: request_fare(chain[1]) == "TRYAGAIN", "the period has lasted")


def test_restore_keeps_the_newest_settings(create_cluster):
    cluster = create_cluster(1, TOLERANT_TIMING)
    cluster.write_settings(f'[disk]\naddress = "{cluster.addresses[0]}"\nsize = "4MiB"\n')
    create_lockspace(cluster.start(), "reports")
    client = connect_to(cluster, 0, "reports")
    assert client.run_command("UNLOCK", client.acquire_lock("row", "EX", "PERSISTENT"),
                              "ORPHAN") == "OK"
    backup_file = cluster.directory / "backup"
    assert run_interlock("backup", backup_file, "--config", cluster.config_file).returncode == 0
    set_lockspace(cluster, "default", "--users", "none")
    create_lockspace(cluster, "later")
    cluster.stop_node(0)
    cluster.disk.terminate()
    cluster.disk.wait(TIMEOUT)

    result = run_interlock("restore", backup_file, "--config", cluster.config_file)
    assert result.returncode == 0, result
    lockspaces = list_lockspaces(cluster.start())
    assert list(lockspaces) == ["default", "reports", "later"]
    assert lockspaces["default"]["user_ids"] == []
    assert not connect_to(cluster, 0, "reports").can_lock("row")
    assert connect_to(cluster, 0, "later").can_lock("row")
