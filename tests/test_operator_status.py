"""`status`, `events`, `evict` and `admit`, and partial results, through faults."""

import concurrent.futures
import re
import signal

import pytest

from support.cluster import TOLERANT_TIMING, pause_process
from support.fault_cluster import FAULT_TIMING, create_fault_cluster, start_fault_cluster
from support.operator_commands import (connect_session, get_report, get_text,
                                       record_membership_events, run_operator, wait_for_problems)
from support.resp import get_error_code
from support.waiting import wait_until

# Seconds. A command waits this long for a paused process.
PAUSE_TIMEOUT = 3
# No pause within a test causes an eviction.
NO_EVICTION_TIMING = "[timing]\nlease_period_ms = 5000\nsuspicion_timeout_ms = 600000\n"
DEMOTION_OFF = "[policy]\nis_demotion_enabled = false\n"


def get_message(report, code):
    return "\n".join(entry["message"] for entry in report["problems"] if entry["code"] == code)


def test_status_of_a_healthy_cluster(cluster):
    cluster.connect(1).acquire_lock("row", "EX")
    report = get_report(cluster, "status")
    assert (report["is_healthy"], report["is_partial"]) == (True, False)
    assert (report["members"], report["problems"]) == ([0, 1, 2], [])
    is_protected = report["nodes"][0]["cpu_protection"] != "none"
    assert [warning["code"] for warning in report["warnings"]] == (
        [] if is_protected else ["no_cpu_protection"])
    assert [(node["address"], node["lease"], node["rebuild_phase"], node["lock_count"])
            for node in report["nodes"]] == [
        (address, "valid", "complete", count)
        for address, count in zip(cluster.addresses[1:], (0, 1, 0))]
    assert " is healthy.\n" in get_text(cluster, "status")


def test_paused_node_makes_each_result_partial():
    with start_fault_cluster(3, NO_EVICTION_TIMING) as cluster:
        cluster.connect(2).acquire_lock("@0/row", "EX")
        cluster.connect(0).acquire_lock("@0/row", "NL")
        waiter = connect_session(cluster, 1, "waiter")
        waiter.queue_lock("@0/row", "EX")
        cluster.pause_node(2)

        options = {"status": 1, "timeout": PAUSE_TIMEOUT}
        # In parallel, because a request behind a silent node's lock fails within 10 s.
        commands = ["status", "locks", "blockers", "deadlocks"]
        with concurrent.futures.ThreadPoolExecutor(len(commands)) as executor:
            reports = dict(zip(commands, executor.map(
                lambda command: get_report(cluster, command, **options), commands)))
        reports["abort"] = get_report(cluster, "abort", waiter.transaction, **options)
        reports["top"] = get_report(cluster, "top", **options)
        for report in reports.values():
            assert report["is_partial"]
            assert report["unanswered_nodes"] == [{
                "node": 2, "address": cluster.addresses[3], "is_member": True,
                "error": f"timed out after {PAUSE_TIMEOUT * 1000} ms"}]
        assert "node 0 last heard from it" in get_message(reports["status"], "member_unreachable")
        assert [lock["node"] for lock in reports["locks"]["locks"]] == [0, 1]
        assert reports["blockers"]["resources"][0]["holder_count"] == 0
        assert reports["abort"]["cancelled_request_count"] == 1
        assert "Partial result: node 2 at" in get_text(cluster, "locks", **options)

        cluster.resume_node(2)
        wait_for_problems(cluster, [])


def test_status_names_the_node_that_stalls_a_rebuild():
    """Demotion is off, because the phase `flushing` does not wait for a demoted node."""
    with start_fault_cluster(3, NO_EVICTION_TIMING + DEMOTION_OFF) as cluster:
        cluster.pause_node(1)
        run_operator(cluster, "evict", 2, "--keep-out")
        report = wait_for_problems(
            cluster, ["member_unreachable", "not_member", "rebuild_incomplete", "recovery_pending"],
            timeout=PAUSE_TIMEOUT)
        assert "phase `flushing` waits for node 1" in get_message(report, "rebuild_incomplete")
        assert [departure["node"] for departure in report["departures"]] == [2]


@pytest.mark.parametrize("age_index, extra_codes", [(0, ["recovery_pending"]), (2, [])])
def test_status_names_the_demoted_node_that_stalls_a_rebuild(age_index, extra_codes):
    """The oldest member finishes departures, so its pause also leaves the recovery pending."""
    with start_fault_cluster(3, NO_EVICTION_TIMING) as cluster:
        node_ids = cluster.list_nodes_by_age()
        paused_id = node_ids[age_index]
        cluster.pause_node(paused_id)
        wait_until(lambda: "demoted by" in get_text(cluster, "events", "--node", paused_id),
                   "the paused node is demoted")
        run_operator(cluster, "evict", node_ids[1], "--keep-out")
        report = wait_for_problems(
            cluster, ["member_unreachable", "not_member", "rebuild_incomplete", *extra_codes],
            timeout=PAUSE_TIMEOUT)
        assert (f"phase `fencing` waits for node {paused_id}"
                in get_message(report, "rebuild_incomplete"))


@pytest.mark.parametrize("is_paused", [False, True])
def test_disk_outage_is_explained_and_locks_are_still_listed(is_paused):
    with start_fault_cluster(2) as cluster:
        cluster.connect(0).acquire_lock("row", "EX")
        with record_membership_events(cluster) as events:
            if is_paused:
                pause_process(cluster.disk)
            else:
                cluster.kill_disk()
            report = wait_for_problems(cluster, ["disk_unavailable", "lease_lapsed"],
                                       timeout=PAUSE_TIMEOUT)
            assert (report["members"], report["disk"]["is_available"]) == ([0, 1], False)
            assert "held locks stay held" in get_message(report, "disk_unavailable")
            assert get_report(cluster, "locks", timeout=PAUSE_TIMEOUT)["match_count"] == 1
            for arguments in (["events"], ["evict", 1], ["admit", 1]):
                result = run_operator(cluster, *arguments, status=1, timeout=0.2)
                assert "cannot use the disk" in result.stderr
                assert cluster.addresses[0] in result.stderr

            if is_paused:
                cluster.disk.send_signal(signal.SIGCONT)
            else:
                cluster.start_disk()
            wait_for_problems(cluster, [])
        assert events == []


def test_status_explains_each_stage_of_a_cluster_without_running_nodes():
    """Demotion is off, because node 1 could demote node 0 between the two pauses."""
    with create_fault_cluster(2, FAULT_TIMING + DEMOTION_OFF) as cluster:
        wait_for_problems(cluster, ["disk_unavailable", "no_members", "node_down"])
        assert get_report(cluster, "locks", status=1)["is_partial"]
        cluster.spawn_node(0)
        report = wait_for_problems(
            cluster, ["disk_unavailable", "no_members", "not_member", "node_down"])
        assert "node 0 runs but is not a member: joining" in get_message(report, "not_member")

        cluster.start_disk()
        cluster.start_node(1)
        wait_for_problems(cluster, [])
        for node_id in cluster.node_ids:
            cluster.pause_node(node_id)
        cluster.kill_nodes(0, 1)
        report = wait_for_problems(cluster, ["no_members", "member_unreachable"])
        assert "lists nodes 0, 1" in get_message(report, "no_members")
        events = get_report(cluster, "events")["events"]
        assert [event["type"] for event in events] == ["joined"] * 2


def test_status_reports_a_reached_limit(create_cluster):
    cluster = create_cluster(1, TOLERANT_TIMING + "[limits]\nmax_lock_count = 2\n").start()
    cluster.connect(0).run_pipeline([("LOCK", name, "EX") for name in "ab"])
    report = wait_for_problems(cluster, ["limit_reached"])
    assert "max_lock_count=2" in get_message(report, "limit_reached")


def test_orphans_use_none_of_the_lock_limit(create_cluster):
    cluster = create_cluster(1, TOLERANT_TIMING + "[limits]\nmax_lock_count = 2\n").start()
    client = cluster.connect(0)
    for name in "abc":
        client.acquire_lock(name, "EX", "PERSISTENT")
        assert client.run_command("TXN.END", "ORPHAN") == 1
    assert get_report(cluster, "status")["problems"] == []
    client.acquire_lock("d", "EX")
    client.acquire_lock("e", "EX")
    wait_for_problems(cluster, ["limit_reached"])


def test_events_explain_evictions_afterwards():
    with start_fault_cluster(3) as cluster:
        cluster.kill_nodes(2)
        cluster.wait_for_members([0, 1])
        report = wait_for_problems(cluster, ["node_down"])
        assert "cause=connection_refused" in get_message(report, "node_down")
        assert get_report(cluster, "locks")["unanswered_nodes"][0]["is_member"] is False
        cluster.pause_node(1)
        cluster.wait_for_members([0])
        cluster.kill_nodes(0, 1)
        cluster.kill_disk()
        cluster.start_disk()

        events = get_report(cluster, "events")["events"]
        assert get_report(cluster, "events", "--limit", 2)["events"] == events[-2:]
        crash, pause = (event for event in events if event["type"] == "evicted")
        assert (crash["node"], crash["cause"]) == (2, "connection_refused")
        assert crash["decider"] in crash["evidence"]["refused_nodes"]
        assert (pause["node"], pause["cause"], pause["decider"]) == (1, "heartbeat_stale", 0)
        assert pause["evidence"]["heartbeat_age_ms"] >= 2000
        phases = pause["phases"]
        assert (0 < phases["until_fenced_ms"] < phases["until_lease_expired_ms"]
                <= phases["until_finished_ms"])
        joined, *others, evicted = get_text(cluster, "events", "--node", 1).splitlines()
        assert all(re.search(r"  node 1 \S+ \S+ (de|pro)moted by", line) for line in others)
        assert "joined" in joined and "evicted by node 0: cause=heartbeat_stale" in evicted


def test_evict_fences_a_node_which_then_rejoins():
    with start_fault_cluster(2, NO_EVICTION_TIMING) as cluster:
        holder, waiter = cluster.connect(1), cluster.connect(0, 3)
        holder.acquire_lock("row", "EX")
        lock_id = waiter.queue_lock("row", "EX")
        incarnation = cluster.get_info(1)["incarnation"]

        report = get_report(cluster, "evict", 1)
        assert (report["is_evicted"], report["incarnation"]) == (True, incarnation)
        assert get_error_code(holder.run_command("DISK.WRITE", 0, "late", "row")) == "FENCED"
        assert waiter.read_outcome() == ("granted", lock_id, "EX")
        assert wait_for_problems(cluster, [])["nodes"][1]["incarnation"] > incarnation


def test_evict_keeps_a_node_out_until_admit():
    with start_fault_cluster(2) as cluster:
        with record_membership_events(cluster) as events:
            output = get_text(cluster, "evict", 1, "--keep-out")
            assert "stays out until `interlock admit 1`" in output
            wait_until(lambda: "keeps node 1 out" in get_message(
                wait_for_problems(cluster, ["not_member"]), "not_member"),
                "the node says why it waits")
            cluster.kill_nodes(1)
            report = wait_for_problems(cluster, ["node_down"])
            assert "keeps it out" in get_message(report, "node_down")
            assert not get_report(cluster, "evict", 1, status=1)["is_evicted"]
            cluster.spawn_node(1)
            assert wait_for_problems(cluster, ["not_member"])["kept_out_nodes"] == [1]

            assert get_report(cluster, "admit", 1)["is_changed"]
            assert wait_for_problems(cluster, [])["members"] == [0, 1]
            assert get_text(cluster, "admit", 1) == "Node 1 was not kept out.\n"
        assert [(event["type"], event["node"], event.get("cause")) for event in events] == [
            ("evicted", 1, "operator_request"), ("kept_out", 1, None), ("admitted", 1, None),
            ("joined", 1, None)]
