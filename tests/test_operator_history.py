"""The wait history, and the log lines about stalls."""

import datetime
import os
import re
import signal
import subprocess

import pytest

from support.cluster import TOLERANT_TIMING, pause_process
from support.lock_holder import HOLDER_PROGRAM, start_holder
from support.operator_commands import (HOSTILE_BYTES, HOSTILE_TEXT, connect_session, get_report,
                                       get_text, run_operator)
from support.waiting import wait_until


def wait_for_log_line(cluster, node_id, text):
    return wait_until(lambda: next((line for line in cluster.read_log(f"node-{node_id}").split("\n")
                                    if text in line), None), f"node {node_id} logs {text}")


def wait_for_blocker(cluster, name, condition=lambda wait: True):
    return wait_until(
        lambda: next((wait for wait in get_report(cluster, "waits", "--name", name)["waits"]
                      if wait["holder"] and condition(wait)), None), f"{name} has a sample")


def test_log_and_history_name_the_blocker_of_a_convoy(cluster, name):
    holder, ddl, reader = (connect_session(cluster, node_id, label)
                           for node_id, label in enumerate(["idle", "ALTER TABLE", "booking"]))
    holder.acquire_lock(name, "CW")
    start_time = datetime.datetime.now().astimezone()
    ddl.queue_lock(name, "EX")
    reader.queue_lock(name, "CW")
    owner = f"host=127.0.0.1 pid={os.getpid()}"
    blocker = f'transaction={holder.transaction} node=0 {owner} label="idle" mode=CW'
    first = f'transaction={ddl.transaction} node=1 {owner} label="ALTER TABLE" mode=EX'
    line = wait_for_log_line(cluster, 2, f"queued behind {first}; blocked by {blocker}")
    assert f'long wait: name="{name}"' in line and reader.transaction in line
    wait_for_blocker(cluster, name, lambda wait: wait["waiting_count"] == 2)

    run_operator(cluster, "abort", ddl.transaction)
    assert first in wait_for_log_line(cluster, 1, "`interlock abort`")
    wait_for_log_line(cluster, 2, f'long wait ended, last seen as: name="{name}"')
    run_operator(cluster, "terminate", holder.transaction)
    wait_for_log_line(cluster, 0, f'`interlock terminate`: {blocker} name="{name}"')

    wait = wait_for_blocker(cluster, name)
    assert wait["holder"]["transaction"] == holder.transaction
    assert wait["longest_wait_ms"] >= 1000
    assert {group["oldest_request"]["label"] for group in wait["waiters"]} == {
        "ALTER TABLE", "booking"}
    text = get_text(cluster, "waits", "--since", start_time.isoformat(), "--label", "ALTER")
    assert all(part in text for part in (name, holder.transaction, "(idle)", "(booking)"))
    assert name in get_text(cluster, "waits", "--since", "-1h", "--prefix", name[:-1])
    for options in (["--until", "1 hour ago"], ["--since", "now"], ["--label", "absent"]):
        assert name not in get_text(cluster, "waits", "--name", name, *options)


def test_names_and_labels_stay_text(cluster):
    holder, waiter = (connect_session(cluster, node_id, HOSTILE_BYTES) for node_id in range(2))
    holder.acquire_lock(HOSTILE_BYTES, "EX")
    waiter.queue_lock(HOSTILE_BYTES, "EX")
    assert wait_for_blocker(cluster, HOSTILE_TEXT)["holder"]["label"] == HOSTILE_TEXT
    assert f"({HOSTILE_TEXT})" in get_text(cluster, "waits", "--name", HOSTILE_TEXT)
    quoted = '"' + HOSTILE_TEXT.replace('"', r"\x22") + '"'
    assert f"label={quoted}" in wait_for_log_line(cluster, 1, f"name={quoted}")


@pytest.mark.bug("OPS-105")
def test_history_names_the_holder_whose_range_overlaps(cluster, name):
    holders = [connect_session(cluster, 0, f"key {key}") for key in range(3)]
    for key, holder in enumerate(holders):
        holder.acquire_lock(name, "EX", "INTRANGE", key, key + 1)
    waiter = connect_session(cluster, 1, "waiter")
    lock_id = waiter.queue_lock(name, "PR")
    assert all(holder.read_push()[0] == "blocking" for holder in holders)
    assert waiter.run_command("CANCEL", lock_id) == 1
    connect_session(cluster, 1, "waiter").queue_lock(name, "EX", "INTRANGE", 2, 3)
    assert wait_for_blocker(cluster, name)["holder"]["label"] == "key 2"


def test_orphan_is_named_by_its_transaction(cluster, name):
    holder = connect_session(cluster, 0, "prepared")
    holder.acquire_lock(name, "EX", "PERSISTENT")
    holder.close()
    wait_until(lambda: get_report(cluster, "locks", "--orphans")["locks"], "the lock is an orphan")
    cluster.connect(1, 3).queue_lock(name, "EX")
    assert wait_for_blocker(cluster, name)["holder"]["transaction"] == holder.transaction
    run_operator(cluster, "purge", "--name", name)


def test_each_deadlock_is_logged_once(cluster, name):
    def list_logged_cycles():
        log = "".join(cluster.read_log(f"node-{node_id}") for node_id in cluster.nodes)
        return sorted(re.findall(
            rf'deadlock: .*victim .*"side \d".*blocked by .*"side \d".*"{name}/(\d)"', log))

    for index in "01":
        clients = [connect_session(cluster, node_id, f"side {node_id}") for node_id in range(2)]
        lock_ids = [client.acquire_lock(f"{name}/{index}", "PR") for client in clients]
        for client, lock_id in zip(clients, lock_ids):
            client.run_command("CONVERT", lock_id, "EX", "ASYNC")
        wait_until(lambda: index in list_logged_cycles(), f"cycle {index} is logged")
    assert list_logged_cycles() == ["0", "1"]


def test_sample_of_many_waiters_is_small_and_counts_them(create_cluster):
    cluster = create_cluster(1, TOLERANT_TIMING).start()
    holder, waiters = cluster.connect(0), cluster.connect(0, 3)
    names = ["table"] * 5000 + [f"row/{index}" for index in range(1000)]
    holder.run_pipeline([("LOCK", name, "EX") for name in set(names)])
    waiters.run_pipeline([("LOCK", name, "PR", "NOTXN", "ASYNC") for name in names])
    wait = wait_for_blocker(cluster, "table", lambda wait: wait["waiting_count"] > 4500)
    assert wait["waiting_count"] < 5500
    wait_until(lambda: any(wait["name"] is None and wait["waiting_count"] > 700
                           for wait in get_report(cluster, "waits")["waits"]),
               "most rows are counted as other resources")
    times = re.findall(r'"end_time_ms":(\d+)', (cluster.directory / "node-0.waits").read_text())
    assert max(map(times.count, times)) == 17


def test_history_survives_the_crash_of_every_node(create_cluster):
    cluster = create_cluster(2, TOLERANT_TIMING)
    cluster.start_disk()
    with start_holder(cluster.config_file, "table", 0) as holder, subprocess.Popen(
            [HOLDER_PROGRAM, cluster.config_file, "table", "1"], stdin=subprocess.PIPE) as waiter:
        try:
            wait_until(cluster.get_socket_file(1).exists, "the second embedded node has joined")
            wait_for_blocker(cluster, "table/cached")
        finally:
            waiter.kill()

    def read_report():
        report = get_report(cluster, "waits", status=None)
        wait = next(wait for wait in report["waits"] if wait["holder"])
        assert (wait["name"], wait["holder"]["pid"]) == ("table/cached", holder.pid)
        assert wait["waiters"][0]["oldest_request"]["pid"] == waiter.pid
        return report

    assert read_report()["nodes_read_from_files"] == [1]
    cluster.spawn_node(1)
    wait_until(lambda: read_report()["nodes_read_from_files"] == [], "node 1 answers")


def test_unwritable_history_is_reported_and_stops_nothing(create_cluster):
    cluster = create_cluster(1, TOLERANT_TIMING).start()
    (cluster.directory / "node-0.waits").mkdir()
    holder, waiter = cluster.connect(0), cluster.connect(0, 3)
    holder.acquire_lock("row", "EX")
    lock_id = waiter.queue_lock("row", "EX")
    assert "node-0.waits" in wait_for_log_line(cluster, 0, "the wait history is incomplete")
    assert "node 0 is incomplete" in get_text(cluster, "waits", status=1)
    holder.close()
    assert waiter.read_outcome() == ("granted", lock_id, "EX")


def test_disk_outage_is_logged_with_its_duration(create_cluster):
    cluster = create_cluster(1).start()
    pause_process(cluster.disk)
    wait_for_log_line(cluster, 0, "disk outage: ")
    cluster.disk.send_signal(signal.SIGCONT)
    assert int(wait_for_log_line(cluster, 0, "disk outage ended").split("lapse_ms=")[1]) >= 200


@pytest.mark.parametrize("options, message", [
    (["--since", "last night"], '--since: "last night" is not a time such as'),
    (["--since", "1h", "--until", "2h"], "is after --until")], ids=["syntax", "order"])
def test_invalid_interval_is_a_usage_error(cluster, options, message):
    assert message in run_operator(cluster, "waits", *options, status=2).stderr
