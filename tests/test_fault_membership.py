"""Planned changes of the members under load, and a cold start."""

import re

from support.counter_load import CounterLoad
from support.fault_cluster import create_fault_cluster, start_fault_cluster
from support.survival import check_survival, create_queued_resources


def verify_no_eviction(cluster):
    for node_id in cluster.nodes:
        assert "evicted" not in cluster.read_log(f"node-{node_id}")


def test_graceful_leaves_keep_the_locks_of_the_others():
    with start_fault_cluster(5) as cluster, check_survival(cluster, [0, 3]) as check:
        for node_id in (0, 3):
            cluster.nodes[node_id].terminate()
        check.wait_for_takeover()
        assert [cluster.stop_node(node_id) for node_id in (0, 3)] == [0, 0]
        verify_no_eviction(cluster)


def test_rolling_restart_fails_no_request_on_a_running_node():
    with start_fault_cluster(8) as cluster, CounterLoad(cluster) as load:
        for node_id in cluster.node_ids:
            load.wait_for_commits(cluster.node_ids)
            assert [load.take_errors(other_id) for other_id in cluster.node_ids] == [[]] * 8
            resource = create_queued_resources(
                cluster, node_id, cluster.list_other_nodes([node_id]))[-1]
            assert cluster.stop_node(node_id) == 0
            cluster.start_node(node_id)
            resource.verify()
            load.wait_for_commits([node_id])
            load.take_errors(node_id)
        load.verify(cluster.node_ids)
        verify_no_eviction(cluster)


def test_ninth_node_joins_although_the_files_of_the_others_do_not_list_it():
    with create_fault_cluster(9) as cluster:
        full_text = cluster.config_file.read_text()
        cluster.write_node_config(8, full_text)
        short_text, count = re.subn(r"\[\[node\]\]\nid = 8\n(?:.+\n)*", "", full_text)
        assert count == 1
        cluster.config_file.write_text(short_text)
        cluster.start_disk()
        for node_id in range(8):
            cluster.spawn_node(node_id)
        cluster.wait_for_members(range(8))

        with check_survival(cluster) as check:
            cluster.spawn_node(8)
            cluster.wait_for_members(cluster.node_ids)
            check.load.wait_for_commits(cluster.node_ids, count=20)
            create_queued_resources(cluster, 8, cluster.node_ids)[-1].verify()


def list_transaction_ids(cluster, node_ids):
    commands = [("TXN.ID",), ("UNLOCKALL",)] * 200
    return [transaction_id for node_id in node_ids
            for transaction_id in cluster.connect(node_id).run_pipeline(commands)[::2]]


def test_cold_start_keeps_the_data_and_reuses_no_transaction_id():
    with start_fault_cluster(4) as cluster, CounterLoad(cluster) as load:
        transaction_ids = list_transaction_ids(cluster, cluster.node_ids)
        # The second cold start has only some of the previous members.
        for node_ids in (cluster.node_ids, [1, 3]):
            cluster.connect(0).acquire_lock("held", "EX")
            load.wait_for_commits(cluster.node_ids, count=20)
            cluster.kill_disk()
            cluster.kill_nodes(*cluster.node_ids)
            for node_id in node_ids:
                cluster.spawn_node(node_id)
            cluster.start_disk()
            if node_ids != cluster.node_ids:
                cluster.confirm_image()
            cluster.wait_for_members(node_ids)
            assert cluster.connect(1).can_lock("held")
            transaction_ids += list_transaction_ids(cluster, node_ids)
        assert len(set(transaction_ids)) == len(transaction_ids) == 10 * 200
        load.wait_for_commits([1, 3], count=20)
        load.verify_counters(1)
