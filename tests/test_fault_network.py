"""Partitions and resets under load, with each process in a network namespace of its own."""

import contextlib
import subprocess
import time

import pytest

from support.fault_cluster import (DISK, FAULT_TIMING, LEASE_PERIOD, SUSPICION_TIMEOUT,
                                   start_fault_cluster)
from support.namespaces import DROP, REJECT_ICMP, REJECT_TCP, list_links, list_two_way_links
from support.operator_commands import record_membership_events
from support.survival import check_survival
from support.waiting import TIMEOUT, wait_until

NODE_IDS = range(8)


def list_split_links(node_ids):
    return list_two_way_links(node_ids, set(NODE_IDS) - set(node_ids))


# The blocked links and the nodes that must lose. The largest fully connected group wins, and
# among equal ones the lexicographically smallest.
PARTITIONS = {
    "four_four": (list_split_links([1, 2, 4, 7]), [1, 2, 4, 7]),
    "five_three": (list_split_links([0, 1, 5]), [0, 1, 5]),
    "cannot_send": (list_links([0], NODE_IDS[1:]), [0]),
    "cannot_receive": (list_links(NODE_IDS[1:], [0]), [0]),
    "one_link": (list_two_way_links([2], [5]), [5]),
    "one_link_one_way": (list_links([5], [2]), [5]),
    "disk_link": (list_two_way_links([0], [DISK]), [0]),
    "host_loss": (list_two_way_links([3], {DISK, *NODE_IDS} - {3}), [3]),
    "majority_without_disk": (list_two_way_links(NODE_IDS[:7], [7, DISK]), list(NODE_IDS[:7])),
}
VERDICTS = {"drop": DROP, "reject_tcp": REJECT_TCP, "reject_icmp": REJECT_ICMP}


@pytest.mark.parametrize("partition, verdict", [
    *((partition, "drop") for partition in PARTITIONS),
    *((partition, "reject_tcp") for partition in ("four_four", "five_three", "one_link",
                                                  "disk_link")),
    ("five_three", "reject_icmp"),
])
def test_partition_evicts_exactly_the_losers_which_rejoin_after_it_heals(partition, verdict):
    links, victim_ids = PARTITIONS[partition]
    with (start_fault_cluster(8, has_network=True) as cluster,
          check_survival(cluster, victim_ids) as check):
        cluster.network.block(links, VERDICTS[verdict])
        check.wait_for_takeover()
        cluster.network.heal()
        check.wait_for_fence_notices()
        cluster.wait_for_members(NODE_IDS)
        check.load.wait_for_commits(NODE_IDS)


@contextlib.contextmanager
def run_lasting_partition(partition):
    """Runs the `with` block once the losers know of their fence. Then they must rejoin."""
    links, victim_ids = PARTITIONS[partition]
    with (start_fault_cluster(8, has_network=True) as cluster,
          check_survival(cluster, victim_ids) as check):
        cluster.network.block(links, DROP)
        check.wait_for_takeover()
        check.wait_for_fence_notices()
        yield cluster, check, victim_ids
        cluster.network.heal()
        cluster.wait_for_members(NODE_IDS)
        check.load.wait_for_commits(NODE_IDS)


@pytest.mark.parametrize("partition", ["four_four", "one_link"])
def test_losers_do_not_rejoin_until_the_partition_heals(partition):
    with run_lasting_partition(partition) as (cluster, _, _):
        prefix = cluster.network.hosts[DISK].prefix
        with record_membership_events(cluster, prefix=prefix) as events:
            time.sleep(4)  # Twice the first rejoin delay.
        assert events == []


@pytest.mark.parametrize("partition", ["four_four", "one_link"])
def test_losers_that_are_admitted_while_the_partition_persists_displace_nobody(partition):
    """`interlock admit` skips the probes, so each loser rejoins into the partition."""
    with run_lasting_partition(partition) as (cluster, check, victim_ids):
        for victim_id in victim_ids:
            subprocess.run([*cluster.network.hosts[DISK].prefix, cluster.binary, "admit",
                            str(victim_id), "--config", cluster.config_file],
                           check=True, timeout=TIMEOUT)
        wait_until(lambda: all(cluster.get_info(victim_id)["rejoin_count"] >= 2
                               for victim_id in victim_ids),
                   f"nodes {victim_ids} have rejoined and have been evicted again")
        check.load.wait_for_commits(check.survivor_ids, count=50)


def test_losers_that_rejoin_while_the_partition_persists_displace_nobody():
    """Refused connections look like a crash, so each loser rejoins before it probes."""
    links, victim_ids = PARTITIONS["five_three"]
    with (start_fault_cluster(8, has_network=True) as cluster,
          check_survival(cluster, victim_ids) as check):
        cluster.network.block(links, VERDICTS["reject_tcp"])
        check.wait_for_takeover()
        check.wait_for_fence_notices()
        observer_id = check.survivor_ids[0]
        wait_until(lambda: cluster.get_info(victim_ids[0])["rejoin_count"] >= 2,
                   f"node {victim_ids[0]} has rejoined and has been evicted again")
        cluster.wait_for_departure(victim_ids[0], observer_id)
        check.load.wait_for_commits(check.survivor_ids, count=50)
        cluster.network.heal()
        cluster.wait_for_members(NODE_IDS)
        check.load.wait_for_commits(NODE_IDS)


def test_node_whose_links_drop_large_packets_displaces_no_peer():
    """Only its link to node 2 carries a large packet, and node 2 would lose a tie."""
    with start_fault_cluster(3, FAULT_TIMING + "[policy]\nis_demotion_enabled = false\n",
                             has_network=True) as cluster:
        incarnations = cluster.get_incarnations([1, 2])
        cluster.network.block(list_two_way_links([0], [1, 2]), "meta length gt 1400 drop")
        cluster.connect(0, protocol=3).send_pipeline(
            [("LOCK", f"@2/{index:060}", "EX", "ASYNC") for index in range(1000)])
        wait_until(lambda: len(cluster.get_member_ids(1)) < 3, "a node is evicted")
        assert cluster.get_member_ids(1) == {1, 2}
        cluster.network.heal()
        cluster.wait_for_members(cluster.node_ids)
        assert cluster.get_incarnations([1, 2]) == incarnations


def test_host_that_drops_large_packets_does_not_displace_its_only_peer():
    """Node 0 would win a tie, and its heartbeats and the membership record fit in small packets."""
    with start_fault_cluster(2, FAULT_TIMING + "[policy]\nis_demotion_enabled = false\n",
                             has_network=True) as cluster:
        incarnations = cluster.get_incarnations([1])
        cluster.network.block(list_links([0], [1, DISK]), "meta length gt 1400 drop")
        cluster.connect(0, protocol=3).send_pipeline(
            [("LOCK", f"@1/{index:060}", "EX", "ASYNC") for index in range(1000)])
        wait_until(lambda: "evicted" in cluster.read_log("node-1"), "a node is evicted")
        assert cluster.get_member_ids(1) == {1}
        cluster.network.heal()
        cluster.wait_for_members(cluster.node_ids)
        assert cluster.get_incarnations([1]) == incarnations


def test_partition_begins_during_a_rebuild():
    with (start_fault_cluster(5, has_network=True) as cluster,
          check_survival(cluster, [0, 2]) as check):
        cluster.kill_nodes(2)
        cluster.wait_for_departure(2, observer_id=1)
        cluster.network.block(list_two_way_links([0], [1, 3, 4]))
        check.wait_for_takeover()


@pytest.mark.parametrize("verdict", ["drop", "reject_tcp"])
def test_short_partition_evicts_nobody(verdict):
    with start_fault_cluster(4, has_network=True) as cluster, check_survival(cluster) as check:
        cluster.network.block(list_two_way_links([0, 1], [2, 3]), VERDICTS[verdict])
        time.sleep(LEASE_PERIOD / 2)
        cluster.network.heal()
        check.load.wait_for_commits(cluster.node_ids)
        time.sleep(SUSPICION_TIMEOUT)


def test_reset_connections_evict_nobody_and_lose_no_message():
    with start_fault_cluster(4, has_network=True) as cluster, check_survival(cluster) as check:
        if cluster.network.reset_connections(DISK) == 0:
            pytest.skip("the kernel lacks CONFIG_INET_DIAG_DESTROY, which `ss --kill` needs")
        for host_name in [*cluster.node_ids, DISK] * 4:
            check.load.wait_for_commits(cluster.node_ids, count=3)
            assert cluster.network.reset_connections(host_name) > 0
        time.sleep(SUSPICION_TIMEOUT)


def test_disk_that_no_node_reaches_evicts_nobody():
    with start_fault_cluster(4, has_network=True) as cluster, check_survival(cluster):
        cluster.network.block(list_two_way_links([DISK], cluster.node_ids))
        time.sleep(1.5 * SUSPICION_TIMEOUT)
        cluster.network.heal()
