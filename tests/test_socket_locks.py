"""LOCK, CONVERT, CANCEL, UNLOCK and LOCATE across nodes."""

import time

import pytest

from support.resource_model import CONFLICTS
from support.resp import get_error_code

MODES = ["NL", "CR", "CW", "PR", "PW", "EX"]
ALTERNATIVE_MODES = ["N", "SS", "SX", "S", "SSX", "X"]
COMPATIBLE_MODES = {
    mode: [other for other in MODES if other not in CONFLICTS[mode]] for mode in MODES}


def get_grantable_modes(client, name):
    return [mode for mode in MODES if client.can_lock(name, mode)]


@pytest.mark.parametrize("other_node", [0, 1, 2])
def test_compatibility_matrix(cluster, name, other_node):
    holder, other = cluster.connect(0), cluster.connect(other_node)
    for mode in MODES:
        lock_id = holder.acquire_lock(f"@1/{name}", mode)
        assert get_grantable_modes(other, f"@1/{name}") == COMPATIBLE_MODES[mode]
        assert holder.run_command("UNLOCK", lock_id) == "OK"


def test_every_conversion_is_visible_once_it_is_acknowledged(cluster, name):
    cluster.connect(2).acquire_lock(name, "NL")
    holder, other = cluster.connect(0), cluster.connect(1)
    lock_id = holder.acquire_lock(name, "NL")
    for old_mode in MODES:
        for new_mode in MODES:
            assert holder.run_command("CONVERT", lock_id, old_mode) == "OK"
            assert holder.run_command("CONVERT", lock_id, new_mode, "NOWAIT") == "OK"
            assert get_grantable_modes(other, name) == COMPATIBLE_MODES[new_mode]


def test_locks_of_one_transaction_conflict_by_mode(cluster, name):
    client = cluster.connect(0)
    client.acquire_lock(name, "PR")
    assert get_grantable_modes(client, name) == COMPATIBLE_MODES["PR"]


def test_accepts_both_spellings_in_any_case_and_replies_with_the_first(cluster, name):
    client = cluster.connect(0, protocol=3)
    for mode, alternative in zip(MODES, ALTERNATIVE_MODES):
        for spelling in (mode.lower(), alternative, alternative.lower()):
            lock_id = client.run_command("lOcK", name, spelling, "async", "NoTxn", "timeout", 60000)
            assert client.read_push() == ("granted", lock_id, mode)
            assert client.run_command("unlockall") == 1


def test_names_are_case_sensitive_bytes(cluster):
    holder, other = cluster.connect(0), cluster.connect(1)
    for name in (b"a", b"\0\r\n\xff", b"n" * 255):
        holder.acquire_lock(name, "EX")
        assert not other.can_lock(name)
    assert other.can_lock(b"A") and other.can_lock(b"\0\r\n\xfe") and other.can_lock(b"n" * 254)


def test_waiter_is_granted_after_the_release(cluster, name):
    holder, waiter = cluster.connect(0, protocol=3), cluster.connect(1)
    lock_id = holder.acquire_lock(name, "EX")
    waiter.send_command("LOCK", name, "PR")
    assert holder.read_push() == ("blocking", lock_id, "PR")
    assert not waiter.has_input(0.1)
    assert holder.run_command("UNLOCK", lock_id) == "OK"
    assert waiter.read_reply() > 0
    assert get_grantable_modes(holder, name) == COMPATIBLE_MODES["PR"]


def test_waiters_are_granted_in_arrival_order(cluster, name):
    holder = cluster.connect(0)
    holder.acquire_lock(name, "EX")
    waiters = [cluster.connect(index % 3, protocol=3) for index in range(9)]
    lock_ids = [waiter.queue_lock(name, "EX") for waiter in waiters]
    for waiter, lock_id in zip(waiters, lock_ids):
        assert holder.run_command("UNLOCKALL") == 1
        assert waiter.read_push() == ("granted", lock_id, "EX")
        holder = waiter


def test_compatible_request_does_not_overtake_a_waiter(cluster, name):
    holder, writer, reader = (cluster.connect(node, protocol=3) for node in range(3))
    holder.acquire_lock(name, "PR")
    writer_lock = writer.queue_lock(name, "EX")
    assert get_grantable_modes(reader, name) == ["NL"]
    reader_lock = reader.queue_lock(name, "PR")
    holder.run_command("UNLOCKALL")
    assert writer.read_push() == ("granted", writer_lock, "EX")
    assert not reader.has_input(0.1)
    writer.run_command("UNLOCKALL")
    assert reader.read_push() == ("granted", reader_lock, "PR")


def test_conversion_goes_ahead_of_an_earlier_waiter(cluster, name):
    holder, converter, waiter = (cluster.connect(node, protocol=3) for node in range(3))
    holder.acquire_lock(name, "EX")
    converter_lock = converter.acquire_lock(name, "NL")
    waiter.queue_lock(name, "EX")
    converter.queue_conversion(converter_lock, "EX")
    holder.run_command("UNLOCKALL")
    assert converter.read_outcome() == ("granted", converter_lock, "EX")
    assert not waiter.has_input(0.1)


def test_timeout_ends_the_request_and_not_before_its_time(cluster, name):
    holder, waiter = cluster.connect(0), cluster.connect(1)
    holder.acquire_lock(name, "PR")
    start_time = time.monotonic()
    assert get_error_code(waiter.run_command("LOCK", name, "EX", "TIMEOUT", 200)) == "TIMEOUT"
    assert time.monotonic() - start_time >= 0.2
    assert get_error_code(waiter.run_command("LOCK", name, "EX", "TIMEOUT", 0)) == "TIMEOUT"
    assert waiter.run_command("UNLOCKALL") == 0
    waiter.acquire_lock(name, "PR", "TIMEOUT", 2**63 - 1)


def test_zero_timeout_grants_every_free_lock(cluster, name):
    client = cluster.connect(0)
    for index in range(30):
        lock = client.acquire_lock(f"{name}/{index}", "CR", "TIMEOUT", 0)
        assert client.run_command("CONVERT", lock, "EX", "TIMEOUT", 0) == "OK"


@pytest.mark.parametrize("options, code", [(["NOWAIT"], "CONFLICT"), (["TIMEOUT", 20], "TIMEOUT")])
def test_failed_conversion_keeps_the_old_mode(cluster, name, options, code):
    holder, converter = cluster.connect(0), cluster.connect(1)
    holder.acquire_lock(name, "CR")
    lock_id = converter.acquire_lock(name, "PR")
    assert get_error_code(converter.run_command("CONVERT", lock_id, "EX", *options)) == code
    holder.acquire_lock(name, "CR")
    assert get_grantable_modes(holder, name) == COMPATIBLE_MODES["PR"]


def test_cancel_ends_a_pending_lock(cluster, name):
    holder, waiter = cluster.connect(0), cluster.connect(1, protocol=3)
    holder_lock = holder.acquire_lock(name, "PR")
    lock_id = waiter.queue_lock(name, "EX")
    assert waiter.run_pipeline([("CANCEL", lock_id), ("CANCEL", lock_id)]) == [1, 0]
    assert waiter.read_push() == ("failed", lock_id, "CANCELLED")
    assert get_error_code(waiter.run_command("UNLOCK", lock_id)) == "ERR"
    assert holder.run_command("CANCEL", holder_lock) == 0
    assert holder.run_command("CANCEL", 123456789012) == 0
    holder.acquire_lock(name, "PR")


def test_conversion_can_be_pipelined_after_a_cancel(cluster, name):
    cluster.connect(0).acquire_lock(name, "PR")
    converter = cluster.connect(1, protocol=3)
    lock_id = converter.acquire_lock(name, "CR")
    converter.queue_conversion(lock_id, "EX")
    assert get_error_code(converter.run_command("CONVERT", lock_id, "NL")) == "ERR"
    assert converter.run_pipeline([("CANCEL", lock_id), ("CONVERT", lock_id, "PR")]) == [1, "OK"]
    assert converter.read_outcome() == ("failed", lock_id, "CANCELLED")


def test_unlock_cancels_the_pending_request(cluster, name):
    holder, waiter = cluster.connect(0), cluster.connect(1, protocol=3)
    holder_lock = holder.acquire_lock(name, "PR")
    converting_lock = waiter.acquire_lock(name, "PR")
    waiter.queue_conversion(converting_lock, "EX")
    assert waiter.run_command("UNLOCK", converting_lock) == "OK"
    assert waiter.read_outcome() == ("failed", converting_lock, "CANCELLED")
    waiting_lock = waiter.queue_lock(name, "EX")
    assert waiter.run_command("UNLOCK", waiting_lock) == "OK"
    assert waiter.read_push() == ("failed", waiting_lock, "CANCELLED")
    assert holder.run_command("CONVERT", holder_lock, "EX", "NOWAIT") == "OK"
    assert not waiter.has_input(0.1)


def test_acknowledged_release_is_visible_to_every_later_try_lock(cluster, name):
    cluster.connect(2).acquire_lock(name, "NL")
    clients = [cluster.connect(0), cluster.connect(1)]
    for index in range(500):
        client = clients[index % 2]
        lock_id = client.acquire_lock(name, "EX", "NOWAIT")
        release = ("UNLOCK", lock_id) if index % 3 else ("UNLOCKALL",)
        assert client.run_command(*release) in ("OK", 1)


def test_hold_at_least_reuses_or_converts_the_lock(cluster, name):
    client, other = cluster.connect(0), cluster.connect(1, protocol=3)
    lock_id, *modes = client.run_command("LOCK.ATLEAST", name, "CW")
    assert modes == [None, b"CW"]
    assert client.run_command("LOCK.ATLEAST", name, "PR") == [lock_id, b"CW", b"PW"]
    assert get_grantable_modes(other, name) == COMPATIBLE_MODES["PW"]
    other.queue_lock(name, "EX")
    assert client.run_command("LOCK.ATLEAST", name, "CR", "NOWAIT") == [lock_id, b"PW", b"PW"]
    assert client.run_command("UNLOCKALL") == 1


def test_failed_hold_at_least_leaves_no_lock(cluster, name):
    cluster.connect(0).acquire_lock(name, "EX")
    client = cluster.connect(1)
    assert get_error_code(client.run_command("LOCK.ATLEAST", name, "CR", "NOWAIT")) == "CONFLICT"
    assert client.run_command("UNLOCKALL") == 0


def test_locate_gives_every_node_the_same_answer(cluster, name):
    clients = [cluster.connect(node) for node in range(3)]
    directory, master = clients[0].run_command("LOCATE", name)
    assert directory in range(3) and master == -1
    clients[1].acquire_lock(name, "EX")
    answers = [client.run_command("LOCATE", name) for client in clients]
    assert answers[0][0] == directory and answers[0][1] in range(3)
    assert answers == [answers[0]] * 3
    assert {clients[0].run_command("LOCATE", f"n{index}")[0] for index in range(100)} == {0, 1, 2}
