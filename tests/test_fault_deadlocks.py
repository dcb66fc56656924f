"""A deadlock that closes as a node fails, with the default timing that the 2 s bound assumes."""

import time

import pytest

from support.counter_load import CounterLoad
from support.fault_cluster import DEADLOCK_BOUND, DEFAULT_TIMING, start_fault_cluster
from support.survival import acquire_lock, iterate_setup_attempts, take_outcomes
from support.waiting import wait_until


def open_ring(cluster, master_id, node_ids):
    """Each transaction holds one row, and all but the last wait for the next row.

    Returns the connections, and the command with which the last one closes the cycle.
    """
    for index in iterate_setup_attempts(cluster, master_id):
        names = [f"@{master_id}/ring-{index}/{node_id}" for node_id in node_ids]
        clients = [acquire_lock(cluster, node_id, name, "EX").client
                   for node_id, name in zip(node_ids, names)]
        for client, next_name in zip(clients, names[1:]):
            lock_id = client.acquire_lock(next_name, "EX", "ASYNC")
            assert client.read_outcome() == ("queued", lock_id, "EX")
        if clients[0].run_command("LOCATE", names[0]) == [master_id, master_id]:
            return clients, ("LOCK", names[0], "EX", "ASYNC")


def open_conversions(cluster, master_id, node_ids):
    """Two transactions hold PR on one row, and the first converts to EX. Returns as open_ring."""
    first, last = (acquire_lock(cluster, node_id, f"@{master_id}/row", "PR")
                   for node_id in node_ids[:2])
    first.client.queue_conversion(first.lock_id, "EX")
    return [first.client, last.client], ("CONVERT", last.lock_id, "EX", "ASYNC")


def take_final_outcomes(clients):
    """Returns (connection, push type, mode or error code) for each request that has ended."""
    return [(client, push[0], push[2]) for client in clients for push in take_outcomes(client)
            if push[0] != "queued"]


@pytest.mark.parametrize("master_rank", [0, 3], ids=["resolver", "other"])
@pytest.mark.parametrize("moment", ["before", "after"])
@pytest.mark.parametrize("fault, open_cycle", [
    ("kill_nodes", open_ring), ("kill_nodes", open_conversions), ("pause_node", open_ring)])
def test_cycle_whose_master_fails_loses_one_request(fault, open_cycle, moment, master_rank):
    with start_fault_cluster(4, DEFAULT_TIMING) as cluster, CounterLoad(cluster) as load:
        master_id = cluster.list_nodes_by_age()[master_rank]
        survivor_ids = cluster.list_other_nodes([master_id])
        clients, closing_command = open_cycle(cluster, master_id, survivor_ids)
        load.wait_for_commits(cluster.node_ids)
        if moment == "before":
            getattr(cluster, fault)(master_id)
        closing_time = time.monotonic()
        clients[-1].run_command(*closing_command)
        if moment == "after":
            getattr(cluster, fault)(master_id)

        outcomes = wait_until(lambda: take_final_outcomes(clients), "the cycle is broken")
        assert time.monotonic() - closing_time < DEADLOCK_BOUND
        cluster.wait_for_members(survivor_ids)
        load.verify(survivor_ids)
        outcomes += take_final_outcomes(clients)
        assert [outcome[1:] for outcome in outcomes] == [("failed", "DEADLOCK")]

        # Each rollback or commit lets one more transaction finish.
        while len(clients) > 1:
            finished_client = outcomes[0][0]
            finished_client.run_command("UNLOCKALL")
            clients.remove(finished_client)
            outcomes = wait_until(lambda: take_final_outcomes(clients), "a request is granted")
            assert [outcome[1:] for outcome in outcomes] == [("granted", "EX")]


def test_paused_resolver_is_replaced_without_its_eviction():
    with start_fault_cluster(4, "[timing]\nsuspicion_timeout_ms = 30000\n") as cluster:
        resolver_id, *other_ids = cluster.list_nodes_by_age()
        clients, closing_command = open_ring(cluster, other_ids[0], other_ids)
        cluster.pause_node(resolver_id)
        clients[-1].run_command(*closing_command)
        outcomes = wait_until(lambda: take_final_outcomes(clients), "the cycle is broken")
        assert resolver_id in cluster.get_member_ids(other_ids[0])
        cluster.resume_node(resolver_id)

        # A cycle through the former resolver shows that it has caught up.
        other_clients, closing_command = open_conversions(cluster, other_ids[0],
                                                          [resolver_id, other_ids[0]])
        other_clients[-1].run_command(*closing_command)
        wait_until(lambda: take_final_outcomes(other_clients), "the second cycle is broken")
        outcomes += take_final_outcomes(clients)
        assert [outcome[1:] for outcome in outcomes] == [("failed", "DEADLOCK")]
