"""`interlock quiesce` and `interlock unquiesce`."""

import concurrent.futures
import json
import time

import pytest

from support.cluster import TOLERANT_TIMING, run_interlock
from support.operator_commands import get_report, run_operator
from support.resp import get_error_code
from support.voter_cluster import start_voter_cluster
from support.waiting import TIMEOUT, wait_until

WAIT_OPTION = ("--wait", round(TIMEOUT * 1000))


@pytest.fixture
def own_cluster(create_cluster):
    return create_cluster(3, TOLERANT_TIMING + "[policy]\nis_demotion_enabled = false\n").start()


def list_warning_codes(cluster):
    """Waits until the cluster is healthy, which it is not during the rebuild of a new epoch."""
    def get_healthy_report():
        result = run_operator(cluster, "status", "--json", status=None)
        report = json.loads(result.stdout)
        codes = {problem["code"] for problem in report["problems"]}
        assert codes <= {"rebuild_incomplete"} and result.returncode == len(codes), result.stdout
        return not codes and report

    report = wait_until(get_healthy_report, "status reports no problem")
    return [warning["code"] for warning in report["warnings"]]


def is_lock_refused(client):
    reply = client.run_command("LOCK", "other", "EX", "NOTXN")
    if isinstance(reply, int):
        client.run_command("UNLOCK", reply)
    return get_error_code(reply) == "TRYAGAIN"


def test_transaction_ends_and_resources_move_before_the_stop(own_cluster):
    cluster = own_cluster
    holder, running, new = cluster.connect(0), cluster.connect(2), cluster.connect(2)
    names = [f"row/{index}" for index in range(100)]
    holder.run_pipeline([("LOCK", name, "EX") for name in names])
    assert cluster.get_info(2)["live_resource_count"] > 0
    # The transaction is open, and has no lock.
    assert running.run_command("UNLOCK", running.acquire_lock("first", "EX")) == "OK"
    with concurrent.futures.ThreadPoolExecutor() as executor:
        command = executor.submit(get_report, cluster, "quiesce", 2, *WAIT_OPTION)
        wait_until(lambda: "quiesced" in list_warning_codes(cluster), "node 2 is quiescing")
        assert get_error_code(new.run_command("LOCK", "other", "EX")) == "TRYAGAIN"
        running.acquire_lock("second", "EX")
        cached_lock = running.acquire_lock("cached", "PR", "NOTXN")
        assert running.run_command("TXN.END") == 1
        wait_until(lambda: is_lock_refused(new), "node 2 refuses new locks")
        assert not command.done()
        assert running.run_command("UNLOCK", cached_lock) == "OK"
        assert command.result()["is_safe_to_stop"]
    assert cluster.get_info(2)["live_resource_count"] == 0
    assert cluster.stop_node(2) == 0
    cluster.start_node(2)
    cluster.wait_for_members(range(3))
    assert "quiesced" not in list_warning_codes(cluster)
    client = cluster.connect(2)
    assert not any(client.can_lock(name, "CR") for name in names)
    client.acquire_lock("other", "EX")


def test_node_with_unwritten_page_is_not_safe_to_stop_and_can_write_it(own_cluster):
    writer = own_cluster.connect(0)
    lock = writer.acquire_lock("page", "EX", "NOTXN")
    assert writer.run_pipeline([("PAGE.SET", lock, 7, "only copy"), ("UNLOCK", lock)]) == ["OK"] * 2
    result = run_operator(own_cluster, "quiesce", 0, "--wait", 500, status=1)
    assert "keeps unwritten pages" in result.stdout
    lock = writer.acquire_lock("page", "PR", "NOTXN")
    assert writer.run_pipeline([("PAGE.WRITTEN", "page", 7), ("UNLOCK", lock)]) == ["OK"] * 2
    assert get_report(own_cluster, "quiesce", 0, *WAIT_OPTION)["is_safe_to_stop"]


def test_open_transaction_is_reported_and_unquiesce_restores_the_node(own_cluster):
    cluster = own_cluster
    cluster.connect(1).acquire_lock("row", "EX")
    result = run_operator(cluster, "quiesce", 1, "--wait", 200, status=1)
    assert "Node 1 still has 1 transaction and 1 lock" in result.stdout
    assert "only node 0 would serve" in run_operator(cluster, "quiesce", 2, status=1).stderr
    cluster.connect(2).acquire_lock("unaffected", "EX")
    run_operator(cluster, "unquiesce", 1)
    client = cluster.connect(1)
    wait_until(lambda: client.acquire_lock(f"row/{time.monotonic()}", "EX") and
               cluster.get_info(1)["live_resource_count"] > 5, "node 1 masters resources again")
    assert "quiesced" not in list_warning_codes(cluster)
    run_operator(cluster, "quiesce", 0, *WAIT_OPTION)


def test_only_one_of_two_concurrent_commands_takes_the_spare_member(own_cluster):
    with concurrent.futures.ThreadPoolExecutor() as executor:
        results = executor.map(
            lambda node_id: run_operator(own_cluster, "quiesce", node_id, status=None), (1, 2))
    assert sorted(result.returncode for result in results) == [0, 1]


def test_silent_member_causes_a_refusal_unless_forced(own_cluster):
    own_cluster.pause_node(0)
    result = run_operator(own_cluster, "quiesce", 1, "--wait", 0, status=1, timeout=1)
    assert "node 0 did not answer" in result.stderr
    run_operator(own_cluster, "quiesce", 1, "--force", *WAIT_OPTION, timeout=1)


def test_drained_and_stopped_nodes_are_safe_to_stop(own_cluster):
    run_operator(own_cluster, "drain", 2)
    assert get_report(own_cluster, "quiesce", 2, *WAIT_OPTION)["is_safe_to_stop"]
    assert own_cluster.stop_node(2) == 0
    assert get_report(own_cluster, "quiesce", 2, *WAIT_OPTION)["is_safe_to_stop"]
    assert "only node 0 would serve" in run_operator(own_cluster, "quiesce", 1, status=1).stderr


@pytest.mark.bug("OPS-102")
def test_forced_quiesce_hands_over_or_reports_the_resources_and_can_be_undone(create_cluster):
    cluster = create_cluster(2, TOLERANT_TIMING + "[policy]\nis_demotion_enabled = false\n").start()
    client = cluster.connect(0)
    client.run_pipeline([("LOCK", f"row/{index}", "EX", "PERSISTENT") for index in range(100)])
    assert client.run_command("UNLOCKALL", "ORPHAN") == 100
    assert get_report(cluster, "quiesce", 1, "--force", "--local", *WAIT_OPTION)["is_safe_to_stop"]
    assert cluster.get_info(1)["live_resource_count"] == 0
    result = run_operator(cluster, "quiesce", 0, "--force", *WAIT_OPTION, status=1)
    assert "no other member can take" in result.stdout
    for node_id in range(2):
        run_operator(cluster, "unquiesce", node_id)
    wait_until(lambda: all(cluster.get_info(node_id)["live_resource_count"] for node_id in (0, 1)),
               "both nodes master resources again")


def test_voter_may_stop_only_while_the_others_vote():
    with start_voter_cluster(1) as cluster:
        cluster.wait_for_redundancy()
        assert json.loads(cluster.run_operator("quiesce", "--voter", 0, "--json").stdout) == {
            "voter": 0, "is_safe_to_stop": True}
        cluster.kill_voters(1)
        assert "voter 1 has the state unreachable" in cluster.run_operator(
            "quiesce", "--voter", 0, status=1).stderr
        cluster.run_operator("quiesce", "--voter", 1)


@pytest.mark.parametrize("arguments", [(), (9,), (0, "--voter", 0), ("--voter", 0), ("--voter", 3)],
                         ids=str)
def test_bad_target_is_refused(cluster, arguments):
    assert run_interlock("quiesce", *arguments, "--config", cluster.config_file).returncode == 2
