"""`locks`, `blockers`, `deadlocks`, `top` and `abort` on a healthy cluster."""

import json
import os
import pty
import re
import subprocess

import pytest

from support.cluster import BINARY
from support.operator_commands import (HOSTILE_BYTES, HOSTILE_TEXT, connect_session, get_codes,
                                       get_report, get_text, run_operator)
from support.resp import get_error_code
from support.waiting import TIMEOUT, wait_until


def list_fields(rows, *keys):
    return [tuple(row[key] for key in keys) for row in rows]


def test_locks_lists_each_resource_in_queue_order(cluster):
    holder, converter, first, second = (
        connect_session(cluster, index % 3, label)
        for index, label in enumerate(["holder", "converter", "first", "second"]))
    holder.acquire_lock("row", "PR")
    lock_id = converter.acquire_lock("row", "PR")
    first.queue_lock("row", "PW")
    second.queue_lock("row", "PR")
    converter.queue_conversion(lock_id, "EX")

    report = get_report(cluster, "locks")
    keys = ("label", "node", "state", "held_mode", "requested_mode")
    assert list_fields(report["locks"], *keys) == [
        ("holder", 0, "granted", "PR", None), ("converter", 1, "converting", "PR", "EX"),
        ("first", 2, "waiting", None, "PW"), ("second", 0, "waiting", None, "PR")]
    assert report["locks"][0]["transaction"] == holder.transaction
    assert {lock["master"] for lock in report["locks"]} == {holder.run_command("LOCATE", "row")[1]}
    assert report["match_count"] == 4 and not (report["is_partial"] or report["is_truncated"])
    assert re.search(rf"row +converting +PR .* EX .* {converter.transaction} +127.0.0.1 +"
                     r"\d+ +converter\n",
                     get_text(cluster, "locks"))


def test_locks_filters(cluster):
    first, second = connect_session(cluster, 0, "first"), connect_session(cluster, 1, "second")
    for name in ("seat/1", "seat/10", "fare/1"):
        first.acquire_lock(name, "EX")
    second.acquire_lock("seat/2", "EX")
    second.queue_lock("seat/1", "PR")

    def list_locks(*filters):
        return list_fields(get_report(cluster, "locks", *filters)["locks"], "name", "node")

    assert list_locks("--name", "seat/1") == [("seat/1", 0), ("seat/1", 1)]
    assert list_locks("--prefix", "seat/1") == [("seat/1", 0), ("seat/1", 1), ("seat/10", 0)]
    assert list_locks("--node", 1) == [("seat/1", 1), ("seat/2", 1)]
    assert list_locks("--transaction", first.transaction, "--prefix", "f") == [("fare/1", 0)]
    assert list_locks("--pending") == [("seat/1", 1)]
    assert get_text(cluster, "locks", "--name", "seat") == "No lock matches.\n"


def test_locks_counts_every_match_and_lists_the_first(cluster):
    names = [f"row/{index * 7919 % 30000:05}" for index in range(30000)]
    for node_id in range(3):
        client = cluster.connect(node_id)
        for start in range(node_id * 10000, (node_id + 1) * 10000, 1000):
            client.run_pipeline([("LOCK", name, "EX") for name in names[start:start + 1000]])
    for limit in (3, 20000):
        report = get_report(cluster, "locks", "--limit", limit)
        assert [lock["name"] for lock in report["locks"]] == sorted(names)[:limit]
        assert (report["match_count"], report["is_truncated"]) == (30000, True)
    assert "Showing 100 of 30000 locks" in get_text(cluster, "locks")


@pytest.mark.parametrize("arguments, cause", [
    (["locks", "--name", "a\\q"], "backslash"),
    (["locks", "--name", "a\\x4"], "backslash"),
    (["locks", "--name", "x" * 256], "not 256"),
    (["locks", "--name", "a", "--prefix", "b"], "excludes"),
    (["locks", "--node", 7], "node 7 is neither configured nor a member"),
    (["locks", "--limit", 0], "--limit"),
    (["abort", "\x1b[2J"], "not a transaction ID"),
    (["evict", ""], "node"),
    (["evict", 64], "not a node ID"),
    (["evict", 7, "--keep-out"], "node 7 is neither configured nor in the membership record"),
    (["deadlocks", "--graphviz", "--json"], "excludes"),
])
def test_bad_arguments_are_usage_errors(cluster, arguments, cause):
    assert cause in run_operator(cluster, *arguments, status=2).stderr


def test_blockers_follows_a_chain_across_nodes_to_its_root(cluster):
    idle, middle, ddl, reader, other, unrelated = (
        connect_session(cluster, index % 3, label)
        for index, label in enumerate(["idle", "middle", "ddl", "reader", "other", "unrelated"]))
    assert get_text(cluster, "blockers") == "No request is waiting.\n"
    other.acquire_lock("table", "CW")
    unrelated.acquire_lock("table", "NL")
    idle.acquire_lock("row", "EX")
    middle.acquire_lock("table", "CW")
    # The transaction holds on node 1 and waits on node 0.
    remote_part = cluster.connect(0, 3)
    assert remote_part.run_command("TXN.JOIN", middle.transaction) == "OK"
    remote_part.queue_lock("row", "PR")
    ddl.queue_lock("table", "EX")
    reader.queue_lock("table", "CR")

    report = get_report(cluster, "blockers")
    assert list_fields(report["root_blockers"], "label", "name", "blocked_request_count") == [
        ("idle", "row", 3), ("other", "table", 2)]
    [row] = report["resources"]
    [waiter] = row["waiters"]
    [table] = waiter["blocks"]
    assert waiter["transaction"] == middle.transaction
    assert row["holders"][0]["hold_age_ms"] + 1 >= waiter["wait_age_ms"] > 0
    assert list_fields(table["holders"], "label", "is_root") == [("other", True), ("middle", False)]
    assert list_fields(table["waiters"], "queue_position", "label") == [(1, "ddl"), (2, "reader")]
    assert re.search(r"\n {6}blocks table: 2 holders \(2 CW\), 2 waiters \(1 CR, 1 EX\)\n",
                     get_text(cluster, "blockers"))


def test_find_and_clear_an_idle_holder_that_blocks_ddl_and_2000_sessions(cluster):
    idle = connect_session(cluster, 1, "idle in transaction")
    idle_lock_id = idle.acquire_lock("table", "CW")
    wait_until(lambda: get_report(cluster, "locks")["locks"][0]["hold_age_ms"] > 1000,
               "the idle holder is older than any other can seem")
    busy_clients = [cluster.connect(node_id) for node_id in range(3)]
    for client, count in zip(busy_clients, (1666, 1666, 1667)):
        client.run_pipeline([("LOCK", "table", "CW", "NOTXN")] * count)
    ddl = connect_session(cluster, 0, "ALTER TABLE")
    ddl_lock_id = ddl.queue_lock("table", "EX")
    sessions = [connect_session(cluster, index % 3, f"session {index}") for index in range(2000)]
    lock_ids = [session.queue_lock("table", "CW") for session in sessions]

    wait_until(lambda: "long_wait" in get_codes(get_report(cluster, "status")["warnings"]),
               "status points at the stall")
    report = get_report(cluster, "blockers")
    [table] = report["resources"]
    assert (table["holder_modes"], table["waiter_modes"]) == ({"CW": 5000}, {"CW": 2000, "EX": 1})
    assert [waiter["label"] for waiter in table["waiters"]] == [
        "ALTER TABLE", *(f"session {index}" for index in range(4))]
    text = get_text(cluster, "blockers")
    assert "and 4995 more holders" in text and "and 1996 more waiters" in text
    assert len(text.splitlines()) < 30

    root = report["root_blockers"][0]
    assert (root["label"], root["blocked_request_count"]) == ("idle in transaction", 2001)
    for client in busy_clients:
        client.run_command("UNLOCKALL")
    result = get_report(cluster, "abort", root["transaction"])
    assert (result["notified_nodes"], result["remaining_lock_count"]) == ([1], 1)
    assert [idle.read_push(), idle.read_push()] == [
        ("blocking", idle_lock_id, "EX"), ("abort", idle.transaction)]
    assert not ddl.has_input(), "abort took a held lock away"

    assert idle.run_command("UNLOCKALL") == 1
    assert ddl.read_outcome() == ("granted", ddl_lock_id, "EX")
    assert ddl.run_command("UNLOCKALL") == 1
    for session, lock_id in zip(sessions, lock_ids):
        assert session.read_outcome() == ("granted", lock_id, "CW")
    assert get_report(cluster, "blockers")["waiting_count"] == 0


def test_abort_cancels_the_requests_of_every_part_and_of_no_other_transaction(cluster):
    holder, victim, unrelated = (connect_session(cluster, index, "") for index in range(3))
    remote_part = cluster.connect(2)
    assert remote_part.run_command("TXN.JOIN", victim.transaction) == "OK"
    holder.acquire_lock("row", "EX")
    victim.acquire_lock("kept", "EX")
    lock_id = victim.queue_lock("row", "PR")
    unrelated.queue_lock("row", "PR")
    remote_part.send_command("LOCK", "row", "PR")
    cluster.wait_for_pending_requests(2, 2)

    report = get_report(cluster, "abort", victim.transaction)
    assert (report["cancelled_request_count"], report["notified_nodes"]) == (2, [1, 2])
    assert {victim.read_push(), victim.read_push()} == {
        ("abort", victim.transaction), ("failed", lock_id, "CANCELLED")}
    assert get_error_code(remote_part.read_reply()) == "CANCELLED"
    assert not holder.can_lock("kept")
    pending = get_report(cluster, "locks", "--pending")["locks"]
    assert [lock["transaction"] for lock in pending] == [unrelated.transaction]


def test_abort_cancels_a_request_outside_any_transaction(cluster):
    cluster.connect(0).acquire_lock("row", "EX")
    waiter = cluster.connect(1, 3)
    lock_id = waiter.queue_lock("row", "EX", "NOTXN")
    [lock] = get_report(cluster, "locks", "--pending")["locks"]
    assert "Cancelled 1 pending request" in get_text(cluster, "abort", lock["transaction"])
    assert waiter.read_push() == ("failed", lock_id, "CANCELLED")
    assert not get_report(cluster, "abort", lock["transaction"], status=1)["is_found"]


def cause_deadlock(cluster, names, label):
    """Session i holds names[i] and waits for the next. Returns the sessions and the victim."""
    sessions = [connect_session(cluster, index % 3, label) for index in range(len(names))]
    for session, name in zip(sessions, names):
        session.acquire_lock(name, "EX")
    for session, name in zip(sessions, names[1:] + names[:1]):
        session.acquire_lock(name, "PR", "ASYNC")

    def find_victim():
        return next((session for session in sessions
                     if session.has_input() and session.read_push()[0] == "failed"), None)

    victim = wait_until(find_victim, "a request fails")
    wait_until(lambda: victim.transaction in get_text(cluster, "deadlocks"), "the cycle is listed")
    return sessions, victim


def test_deadlocks_shows_whole_cycles_newest_first(cluster):
    _, earlier_victim = cause_deadlock(cluster, ["x", "y"], "earlier")
    names = ["a", "b", "c", "d"]
    sessions, victim = cause_deadlock(cluster, names, "later")

    later, earlier = get_report(cluster, "deadlocks", "--limit", 2)["deadlocks"]
    assert (later["victim"], earlier["victim"]) == (victim.transaction, earlier_victim.transaction)
    indexes = [(sessions.index(victim) + offset) % 4 for offset in range(4)]
    assert list_fields(later["cycle"], "transaction", "node", "name", "is_victim") == [
        (sessions[index].transaction, index % 3, names[(index + 1) % 4], index == indexes[0])
        for index in indexes]
    graph = get_text(cluster, "deadlocks", "--graphviz", "--limit", 1)
    assert re.findall(r"r0_(\d) -> r0_(\d)", graph) == [tuple(p) for p in ("01", "12", "23", "30")]
    assert re.search(rf'{victim.transaction}\\nnode \d, victim\\nlater", color=red', graph)


def test_hostile_names_and_labels_stay_text(cluster):
    cause_deadlock(cluster, [HOSTILE_BYTES, "plain"], HOSTILE_BYTES)
    cluster.close_clients()
    cluster.connect(0).acquire_lock(HOSTILE_BYTES, "EX")
    connect_session(cluster, 2, HOSTILE_BYTES).queue_lock(HOSTILE_BYTES, "EX")
    wait_until(lambda: HOSTILE_TEXT in get_text(cluster, "status"), "status names the waiter")

    for command in ("status", "locks", "blockers", "deadlocks", "top"):
        assert HOSTILE_TEXT in get_text(cluster, command), command
        assert json.dumps(HOSTILE_TEXT)[1:-1] in get_text(cluster, command, "--json"), command
    locks = get_report(cluster, "locks", "--name", HOSTILE_TEXT, "--node", 2)["locks"]
    assert list_fields(locks, "name", "label") == [(HOSTILE_TEXT, HOSTILE_TEXT)]

    graph = get_text(cluster, "deadlocks", "--graphviz", "--limit", 1)
    quoted_string = r'"(?:[^"\\]|\\.)*"'
    assert "[2J" not in re.sub(quoted_string, "", graph)
    labels = [json.loads(text).replace("&amp;", "&") for text in re.findall(quoted_string, graph)]
    assert f"PR on {HOSTILE_TEXT}" in labels


def take_top_sample(cluster, client, commands, min_request_count):
    """Repeats `commands`, and returns a sample whose interval has `min_request_count` requests."""
    for interval_s in (1, 4, 16):
        arguments = [BINARY, "top", "--config", cluster.config_file, "--json", "--count", "2",
                     "--limit", "2", "--timeout", "60000", "--interval", str(1000 * interval_s)]
        with subprocess.Popen(arguments, stdout=subprocess.PIPE) as top:
            while top.poll() is None:
                client.run_pipeline(commands)
            _, sample = map(json.loads, top.stdout)
        assert top.returncode == 0
        if sample["total"]["requests_per_s"] * interval_s >= min_request_count:
            return sample
    raise AssertionError(f"fewer than {min_request_count} requests in {interval_s} s: {sample}")


def test_top_reports_rates_latency_and_the_hottest_resources(cluster):
    cluster.connect(0).acquire_lock("contended", "EX")
    cluster.connect(2, 3).queue_lock("contended", "EX")
    commands = [("LOCK", name, "CR") for name in ["hot"] * 8 + ["warm"] * 2] + [("UNLOCKALL",)]
    # One in 512 fast grants is sampled, and 70 samples misrank these names once in a million runs.
    sample = take_top_sample(cluster, cluster.connect(1), commands * 20, 70 * 512)
    assert list_fields(sample["resources"], "name", "waiting_count") == [
        ("hot", 0), ("warm", 0), ("contended", 1)]
    assert [node["requests_per_s"] > 0 for node in sample["nodes"]] == [False, True, False]
    total = sample["total"]
    assert (total["requests_per_s"], total["waiting_count"]) == (
        sample["nodes"][1]["requests_per_s"], 1)
    assert total["latency_p50_ms"] <= total["latency_p99_ms"] and sum(total["latency_counts"]) > 0


def test_top_redraws_a_terminal_until_it_is_interrupted(cluster):
    controller, terminal = pty.openpty()
    arguments = [BINARY, "top", "--config", cluster.config_file, "--interval", "100"]
    with open(controller, "rb", 0) as screen, subprocess.Popen(arguments, stdout=terminal) as top:
        os.close(terminal)
        output = b""
        while output.count(b"\x1b[J") < 2:
            output += screen.read(4096)
        top.terminate()
        assert top.wait(TIMEOUT) == 0
    assert output.startswith(b"\x1b[H") and b"REQ/S" in output
