"""Locks that a node granted without a message, when their master or that node fails."""

import pytest

from support.fault_cluster import start_fault_cluster
from support.survival import Lock, acquire_lock, iterate_setup_attempts, queue_lock, take_outcomes
from support.waiting import wait_until

MASTER_ID, HOLDER_ID, OTHER_ID = 0, 1, 2
NAME = f"@{MASTER_ID}/hot"

FAULTS = pytest.mark.parametrize("fault", ["kill_nodes", "pause_node"])


@pytest.fixture
def cluster():
    """Four nodes, and an NL lock that keeps NAME at its master."""
    with start_fault_cluster(4) as cluster:
        for _ in iterate_setup_attempts(cluster, MASTER_ID):
            anchor = acquire_lock(cluster, 3, NAME, "NL")
            if anchor.client.run_command("LOCATE", NAME) == [MASTER_ID, MASTER_ID]:
                break
            anchor.client.run_command("UNLOCKALL")
        yield cluster


def acquire_locally(cluster, node_id, mode, converted_mode=None):
    """Takes and releases NAME until the last step, a lock or a conversion, needs no message."""
    client = cluster.connect(node_id, protocol=3)

    def try_local_grant():
        client.run_command("UNLOCKALL")
        previous_count = client.get_info()["local_grant_count"]
        lock_id = client.acquire_lock(NAME, mode)
        if converted_mode:
            previous_count = client.get_info()["local_grant_count"]
            assert client.run_command("CONVERT", lock_id, converted_mode) == "OK"
        return client.get_info()["local_grant_count"] > previous_count and Lock(client, lock_id)

    return wait_until(try_local_grant, f"node {node_id} grants {NAME} locally")


def verify_grant_after_last_release(waiter, holders, mode):
    for holder in holders:
        assert take_outcomes(waiter.client) == []
        assert holder.client.run_command("UNLOCK", holder.lock_id) == "OK"
    assert waiter.client.read_outcome() == ("granted", waiter.lock_id, mode)


@FAULTS
@pytest.mark.parametrize("mode", ["CW", "PR"])
def test_delegated_locks_survive_their_master(cluster, fault, mode):
    writer = acquire_lock(cluster, 3, NAME, "EX")
    writer.client.run_pipeline([("VALUE.SET", writer.lock_id, "old"), ("UNLOCKALL",)])
    holders = [acquire_locally(cluster, node_id, mode)
               for node_id in (HOLDER_ID, HOLDER_ID, OTHER_ID)]
    getattr(cluster, fault)(MASTER_ID)
    holders.append(acquire_lock(cluster, HOLDER_ID, NAME, mode))
    assert not cluster.connect(3).can_lock(NAME, "EX")
    waiter = queue_lock(cluster, 3, NAME, "EX")
    assert not cluster.connect(HOLDER_ID).can_lock(NAME, mode), "overtook the queued request"
    verify_grant_after_last_release(waiter, holders, "EX")
    assert waiter.client.run_command("VALUE.GET", waiter.lock_id) == b"old"


def test_recalled_delegation_stays_closed_after_its_master_dies(cluster):
    holder = acquire_locally(cluster, HOLDER_ID, "CW")
    waiter = queue_lock(cluster, OTHER_ID, NAME, "EX")
    cluster.kill_nodes(MASTER_ID)
    follower = queue_lock(cluster, HOLDER_ID, NAME, "CW")
    verify_grant_after_last_release(waiter, [holder], "EX")
    verify_grant_after_last_release(follower, [waiter], "CW")


def test_unused_delegation_causes_no_conflict_after_its_master_dies(cluster):
    acquire_locally(cluster, HOLDER_ID, "CW").client.run_command("UNLOCKALL")
    cluster.kill_nodes(MASTER_ID)
    assert cluster.connect(OTHER_ID).can_lock(NAME, "EX")


@FAULTS
def test_delegate_excludes_until_it_is_evicted(cluster, fault):
    acquire_locally(cluster, HOLDER_ID, "CW")
    survivor = acquire_locally(cluster, OTHER_ID, "CW")
    getattr(cluster, fault)(HOLDER_ID)
    waiter = queue_lock(cluster, 3, NAME, "EX")
    cluster.wait_for_members([MASTER_ID, OTHER_ID, 3])
    verify_grant_after_last_release(waiter, [survivor], "EX")


def test_evicted_delegate_grants_nothing_when_it_resumes(cluster):
    delegate = acquire_locally(cluster, HOLDER_ID, "CW").client
    cluster.pause_node(HOLDER_ID)
    delegate.send_command("LOCK", NAME, "CW")
    acquire_lock(cluster, OTHER_ID, NAME, "EX")
    assert HOLDER_ID not in cluster.get_member_ids(OTHER_ID)
    cluster.resume_node(HOLDER_ID)
    assert delegate.read_reply().code == "FENCED"


@FAULTS
def test_locally_upgraded_lock_survives_its_master(cluster, fault):
    holder = acquire_locally(cluster, HOLDER_ID, "PR", converted_mode="EX")
    assert holder.client.run_command("VALUE.SET", holder.lock_id, "new") == "OK"
    getattr(cluster, fault)(MASTER_ID)
    assert not cluster.connect(OTHER_ID).can_lock(NAME, "CR")
    waiter = queue_lock(cluster, OTHER_ID, NAME, "PR")
    verify_grant_after_last_release(waiter, [holder], "PR")
    assert waiter.client.run_command("VALUE.GET", waiter.lock_id) == b"new"


@FAULTS
def test_locally_upgraded_lock_excludes_until_its_node_is_evicted(cluster, fault):
    acquire_locally(cluster, HOLDER_ID, "PR", converted_mode="EX")
    getattr(cluster, fault)(HOLDER_ID)
    reader = acquire_lock(cluster, OTHER_ID, NAME, "PR")
    assert HOLDER_ID not in cluster.get_member_ids(OTHER_ID)
    assert reader.client.run_command("VALUE.GET", reader.lock_id) is None
