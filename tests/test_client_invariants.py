"""No reply of the socket or the Python clients rests on a grant that can still be reverted."""

import enum

import pytest

import interlock
from interlock import Mode
from interlock.core import client_calls
from interlock.core.protocol import Protocol
from interlock.core.resp import encode_command


def test_two_down_conversions_in_a_pause_both_take_effect(cluster, name):
    with interlock.Client(cluster.get_socket_file(0)) as client:
        lock = client.acquire(f"@1/{name}", "EX")
        cluster.pause_node(0)
        try:
            lock.convert("PR", timeout=0)
            lock.convert("NL", timeout=0)
        finally:
            cluster.resume_node(0)
        cluster.connect(1).acquire_lock(lock.name, "EX", "TIMEOUT", 10_000)


def test_oversized_argument_is_refused_and_keeps_the_locks(cluster, name):
    with interlock.Client(cluster.get_socket_file(0)) as client:
        lock, argument = client.acquire(name, "EX"), bytes((16 << 20) + 1)
        pytest.raises(interlock.CommandError, lock.set_value, argument)
        pytest.raises(interlock.CommandError, client.acquire, argument, "EX")
        assert client.query_resource(name)[0].held_mode is Mode.EX


@pytest.mark.bug("CLIENT-13")
@pytest.mark.parametrize("detaching_command", ["TXN.DETACH", "TXN.END"])
def test_detached_lock_returns_to_its_owner(cluster, name, detaching_command):
    client, rival = cluster.connect(0), cluster.connect(1)
    client.run_command("HELLO", 3)
    held_id = client.acquire_lock(f"{name}/x", "EX", "OWNER", 1)
    rival.run_command("TXN.COST", 9)
    rival.acquire_lock(f"{name}/y", "EX")
    client.run_command("TXN.ATTACH", held_id)
    pending_id = client.run_command("LOCK", f"{name}/y", "EX", "OWNER", 1, "ASYNC")
    client.run_command(detaching_command, *[held_id] * (detaching_command == "TXN.DETACH"))
    rival.send_command("LOCK", f"{name}/x", "EX")
    while (push := client.read_push())[0] != "failed":
        pass
    assert list(push) == ["failed", pending_id, "DEADLOCK"]


def test_enumeration_member_names_its_value(cluster, name):
    tables = enum.Enum("Table", {"FARES": name}, type=str)
    with interlock.Client(cluster.get_socket_file(0)) as client, client.acquire(tables.FARES, "EX"):
        assert not cluster.connect(1).can_lock(name)


@pytest.mark.parametrize("prior_mode, mode", [("CW", "PR"), ("PR", "CW")])
def test_python_exchange_keeps_the_prior_mode_until_it_is_reported(cluster, name, prior_mode, mode):
    with (interlock.Client(cluster.get_socket_file(0)) as client,
          interlock.Client(cluster.get_socket_file(1)) as rival):
        lock = client.acquire(name, prior_mode)
        lock.request_conversion(mode)
        assert not lock.wait_until_queued()
        pytest.raises(interlock.ConflictError, rival.acquire, name, mode, no_wait=True)
        assert lock.wait_for_grant() and lock.mode == mode
        rival.acquire(name, mode, timeout=10)


@pytest.mark.parametrize("ending", ["LOCK.CONFIRM", "LOCK.REVERT"])
@pytest.mark.parametrize("prior_mode, mode", [("CW", "PR"), ("PR", "CW")])
def test_kept_mode_lasts_until_the_client_ends_it(cluster, name, prior_mode, mode, ending):
    client, rival, name = cluster.connect(0, protocol=3), cluster.connect(1), f"@2/{name}"
    cluster.connect(2).acquire_lock(name, "NL")
    lock_id = client.acquire_lock(name, prior_mode)
    assert client.run_command("CONVERT", lock_id, mode, "KEEP").message == "KEEP needs ASYNC"
    assert client.run_command("CONVERT", lock_id, mode, "ASYNC", "KEEP") == "OK"
    assert client.read_outcome() == ("granted", lock_id, mode)
    client.run_command("LOCK.ATLEAST", f"{name}/other", "NL")
    assert not rival.can_lock(name, mode) and not rival.can_lock(name, prior_mode)
    assert client.run_command(ending, lock_id) == "OK"
    final_mode, ended_mode = (mode, prior_mode) if ending == "LOCK.CONFIRM" else (prior_mode, mode)
    assert rival.can_lock(name, final_mode) and not rival.can_lock(name, ended_mode)
    assert client.run_command("LOCK.CONFIRM", lock_id) == "OK"
    assert client.run_command("LOCK.REVERT", lock_id).code == "ERR"
    assert client.run_command("LOCK.ATLEAST", name, "CR")[1].decode() == final_mode


def test_refused_begin_leaves_no_victim_cost():
    protocol, call = Protocol(), client_calls.begin_transaction(None, victim_cost=7)
    protocol.start_call(call)
    protocol.receive_data(b"+OK\r\n-TRYAGAIN thrashing: refused\r\n")
    assert protocol.output.endswith(encode_command("TXN.COST", 0))
    protocol.receive_data(b"+OK\r\n")
    pytest.raises(interlock.TryAgainError, call.get_result)
