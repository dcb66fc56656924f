"""Demotion and promotion, by command and after faults."""

import itertools
import re
import time

import pytest

from support.cluster import TOLERANT_TIMING
from support.counter_load import CounterLoad
from support.fault_cluster import start_fault_cluster
from support.namespaces import list_two_way_links
from support.operator_commands import (get_report, get_text, is_explained_by_stall,
                                       record_membership_events, run_operator)
from support.waiting import wait_until

pytestmark = pytest.mark.exclusive_cpus

# No pause in these tests lasts until an eviction.
NO_EVICTION_TIMING = "[timing]\nlease_period_ms = 5000\nsuspicion_timeout_ms = 120000\n"
DEMOTION_OFF = "[policy]\nis_demotion_enabled = false\n"
NAMES = [f"seat/{index}" for index in range(60)]


def list_directory_nodes(client):
    return {client.run_command("LOCATE", name)[0] for name in NAMES}


def list_events(cluster, node_id):
    return [(event["type"], event.get("cause"))
            for event in get_report(cluster, "events", "--node", node_id)["events"]]


def is_demoted(cluster, node_id):
    return list_events(cluster, node_id)[-1][0] == "demoted"


def wait_for_promotion(cluster, node_id):
    wait_until(lambda: not is_demoted(cluster, node_id), f"node {node_id} is promoted")


def test_drained_node_masters_nothing_and_keeps_its_locks():
    with start_fault_cluster(3, TOLERANT_TIMING + DEMOTION_OFF) as cluster:
        holder, other = cluster.connect(1), cluster.connect(0)
        for name in NAMES:
            holder.acquire_lock(name, "EX")
        with CounterLoad(cluster) as load:
            assert "Node 1 is drained" in get_text(cluster, "drain", 1)
            assert list_directory_nodes(other) == {0, 2}
            assert not any(map(other.can_lock, NAMES))
            status = get_report(cluster, "status", status=None)
            assert (status["demoted_nodes"], status["drained_nodes"]) == ([1], [1])
            assert [node["demotion_cause"] for node in status["nodes"]] == [None, "drained", None]
            assert "until `interlock undrain 1`" in get_text(cluster, "status", status=None)
            assert not get_report(cluster, "drain", 1)["is_changed"]
            load.wait_for_commits(cluster.node_ids)

            assert get_report(cluster, "undrain", 1)["is_changed"]
            assert list_directory_nodes(other) == {0, 1, 2}
            assert not any(map(other.can_lock, NAMES))
            load.verify(cluster.node_ids)
        assert list_events(cluster, 1) == [("joined", None), ("drained", None),
                                           ("demoted", "drained"), ("undrained", None),
                                           ("promoted", None)]


def test_drain_without_waiting_succeeds_while_the_rebuild_cannot_end():
    with start_fault_cluster(2, NO_EVICTION_TIMING) as cluster:
        cluster.pause_node(0)
        assert get_report(cluster, "drain", 1, "--no-wait")["is_changed"]


def test_drain_outlasts_a_restart_and_spares_the_last_member():
    with start_fault_cluster(2, TOLERANT_TIMING + DEMOTION_OFF) as cluster:
        run_operator(cluster, "drain", 1)
        assert "last member" in run_operator(cluster, "drain", 0, status=1).stderr
        assert "neither configured" in run_operator(cluster, "drain", 9, status=2).stderr
        assert not get_report(cluster, "undrain", 0)["is_changed"]
        cluster.stop_node(1)
        cluster.start_node(1)
        assert list_directory_nodes(cluster.connect(1)) == {0}


def test_paused_node_blocks_only_conflicting_requests_and_keeps_its_locks():
    with start_fault_cluster(3, NO_EVICTION_TIMING) as cluster:
        holder, client, waiter = cluster.connect(1), cluster.connect(0), cluster.connect(2)
        held_names, free_names = NAMES[:30], NAMES[30:]
        for name in held_names:
            holder.acquire_lock(name, "EX")
        cluster.pause_node(1)
        for name in free_names:
            client.acquire_lock(name, "EX")
        waiter.send_pipeline([("LOCK", name, "EX") for name in held_names])
        assert is_demoted(cluster, 1)
        assert not waiter.has_input(0.2)

        cluster.resume_node(1)
        wait_for_promotion(cluster, 1)
        assert not any(map(client.can_lock, held_names))
        assert holder.run_command("UNLOCKALL") == len(held_names)
        assert all(isinstance(waiter.read_reply(), int) for _ in held_names)


@pytest.mark.parametrize("pause_duration, run_duration", [(0.6, 0.4), (0.04, 0.002)],
                         ids=["flapping", "starved"])
def test_node_that_pauses_repeatedly_is_demoted(pause_duration, run_duration):
    with start_fault_cluster(3, NO_EVICTION_TIMING) as cluster, CounterLoad(cluster) as load:
        load.wait_for_commits(cluster.node_ids)

        def is_demoted_after_pauses():
            for _ in range(round(1 / (pause_duration + run_duration))):
                cluster.pause_node(2)
                time.sleep(pause_duration)
                cluster.resume_node(2)
                time.sleep(run_duration)
            return is_demoted(cluster, 2)

        wait_until(is_demoted_after_pauses, "node 2 is demoted")
        wait_for_promotion(cluster, 2)
        load.verify(cluster.node_ids)


def test_node_that_loses_packets_is_demoted():
    with (start_fault_cluster(3, NO_EVICTION_TIMING, has_network=True) as cluster,
          CounterLoad(cluster) as load):
        load.wait_for_commits(cluster.node_ids)
        cluster.network.block(list_two_way_links([2], [0, 1]), "numgen random mod 100 < 5 drop")
        wait_until(lambda: re.search(r"node 2 \S+ \S+ demoted", cluster.read_log("node-0")),
                   "node 2 is demoted")
        cluster.network.heal()
        load.verify(cluster.node_ids)


def test_crashed_node_rejoins_demoted():
    with start_fault_cluster(3) as cluster:
        cluster.kill_nodes(2)
        cluster.start_node(2)
        wait_for_promotion(cluster, 2)
        assert (("joined", None), ("demoted", "recent_failure")) in itertools.pairwise(
            list_events(cluster, 2))


def test_only_a_measured_stall_explains_a_demotion():
    with start_fault_cluster(3, NO_EVICTION_TIMING) as cluster:
        cluster.pause_node(1)
        wait_until(lambda: is_demoted(cluster, 1), "node 1 is demoted")
        demotion = get_report(cluster, "events", "--node", 1)["events"][-1]
        assert not is_explained_by_stall(demotion, [(0, 1), (time.time() + 1, time.time() + 2)])
        cluster.resume_node(1)
        wait_for_promotion(cluster, 1)

        with record_membership_events(cluster) as events:
            cluster.pause_node(1)
            wait_until(lambda: is_demoted(cluster, 1), "node 1 is demoted again")
            cluster.resume_node(1)
            run_operator(cluster, "drain", 2)
        assert {event["node"] for event in events} == {2}
