"""The checks of the fault suite must fail when the cluster's state is not what they expect."""

import pytest

from support.counter_load import COUNTERS, COUNTERS_OFFSET, CounterLoad
from support.fault_cluster import start_fault_cluster
from support.survival import QueuedResource, check_survival


def release_holder(resource):
    resource.holder.client.run_command("UNLOCKALL")
    resource.queue[0].client.acquire_lock("@0/other", "EX")  # Its grant follows the first one.


def reverse_conversions(resource):
    first = resource.queue[0]
    assert first.client.run_command("CANCEL", first.lock_id) == 1
    assert first.client.read_outcome() == ("failed", first.lock_id, "CANCELLED")
    first.client.queue_conversion(first.lock_id, "EX")


@pytest.mark.parametrize("modify_queue, message", [
    (release_holder, "lost its holder"), (reverse_conversions, "lost its order")])
def test_modified_queue_is_detected(cluster, modify_queue, message):
    resource = QueuedResource(cluster, 0, [1, 2])
    modify_queue(resource)
    with pytest.raises(AssertionError, match=message):
        resource.verify()


def test_write_without_a_lock_is_detected():
    with start_fault_cluster(2) as cluster, CounterLoad(cluster) as load:
        load.wait_for_commits(cluster.node_ids, count=50)
        writer = cluster.connect(0).allow_unguarded_writes()
        writer.run_command("DISK.WRITE", COUNTERS_OFFSET, bytes(COUNTERS.size))
        with pytest.raises(AssertionError, match="lost update|violations"):
            load.verify(cluster.node_ids)


def test_unexpected_eviction_is_detected():
    with start_fault_cluster(2) as cluster:
        with pytest.raises(AssertionError, match="a survivor was replaced"):
            with check_survival(cluster):
                cluster.kill_nodes(1)
                cluster.start_node(1)
