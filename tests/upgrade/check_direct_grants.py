"""A node of the working tree declines the direct grants that a master of 0.5.0 plans."""

import contextlib
import itertools
import random
import time

import pytest

from support.fault_cluster import create_fault_cluster
from upgrade.handoff_load import HandoffLoad
from upgrade.releases import NEW, OLD

pytestmark = pytest.mark.skipif(not OLD.get_version().startswith("0.5."),
                                reason="only release 0.5 has direct grants")

# A paused master must keep its names.
SETTINGS = """[timing]
lease_period_ms = 1000
renewal_interval_ms = 100
suspicion_timeout_ms = 10000
[policy]
is_demotion_enabled = false
placement = "directory_node"
"""
MASTER_ID, HOLDER_ID, WAITER_ID, LAST_WAITER_ID = range(4)
ROLE_IDS = {"master": MASTER_ID, "holder": HOLDER_ID, "waiter": WAITER_ID}


@contextlib.contextmanager
def start_mixed_cluster(release_names):
    """`release_names` begin with the master, the holder and the waiter. A new node follows them."""
    node_releases = [*release_names.split("-"), "new"]
    with create_fault_cluster(len(node_releases), SETTINGS) as cluster:
        cluster.set_initial_protocol_version(8).start_disk()
        for node_id, release_name in enumerate(node_releases):
            cluster.binary = {"old": OLD, "new": NEW}[release_name].binary
            cluster.spawn_node(node_id)
        cluster.wait_for_members(cluster.node_ids)
        yield cluster


class ContendedName:
    """A holder of EX and two waiters for EX. The last waiter's node keeps the value."""

    def __init__(self, cluster):
        self.holder, self.waiter, self.last_waiter = (
            cluster.connect(node_id, protocol=3)
            for node_id in (HOLDER_ID, WAITER_ID, LAST_WAITER_ID))
        self.name = next(name for name in map("row/{}".format, itertools.count())
                         if self.holder.run_command("LOCATE", name)[0] == MASTER_ID)
        cluster.connect(LAST_WAITER_ID).keep_value(self.name, "initial")
        self.holder_lock = self.holder.acquire_lock(self.name, "EX")
        self.holder_token = get_token(self.holder, self.holder_lock)
        # A master of 0.5.0 plans nothing until the rebuild after the last join has ended.
        time.sleep(0.5)
        self.waiter_lock = self.waiter.queue_lock(self.name, "EX")
        self.last_lock = self.last_waiter.queue_lock(self.name, "EX")
        time.sleep(0.2)  # The holder receives its successor.

    def send_release(self):
        assert self.holder.run_command("VALUE.SET", self.holder_lock, "first") == "OK"
        self.holder.send_command("UNLOCK", self.holder_lock)


def get_token(client, lock_id):
    return int(client.run_command("LOCK.TOKEN", lock_id))


def verify_grant(client, lock_id, earlier_token, expected_values):
    """Waits for the grant of `lock_id`, and returns its token."""
    assert client.read_outcome() == ("granted", lock_id, "EX")
    assert client.run_command("VALUE.GET", lock_id) in expected_values
    token = get_token(client, lock_id)
    assert token > earlier_token
    return token


def verify_remaining_handoffs(contended, expected_values):
    waiter, waiter_lock = contended.waiter, contended.waiter_lock
    token = verify_grant(waiter, waiter_lock, contended.holder_token, expected_values)
    assert waiter.read_push()[:2] == ("blocking", waiter_lock)
    assert not contended.last_waiter.has_input(0.1)
    assert waiter.run_pipeline(
        [("VALUE.SET", waiter_lock, "second"), ("UNLOCK", waiter_lock)]) == ["OK", "OK"]
    verify_grant(contended.last_waiter, contended.last_lock, token, [b"second"])


@pytest.mark.parametrize("release_names", [
    "old-old-new", "old-new-old", "old-new-new", "new-old-old",
    # The control. It is not in CI, since a late lease renewal rightly prevents a direct grant.
    pytest.param("old-old-old", marks=pytest.mark.manual)])
def test_handoff_waits_for_master_unless_every_role_is_old(release_names):
    with start_mixed_cluster(release_names) as cluster:
        contended = ContendedName(cluster)
        cluster.pause_node(MASTER_ID)
        contended.send_release()
        assert contended.waiter.has_input(0.2) == (release_names == "old-old-old")
        cluster.resume_node(MASTER_ID)
        verify_remaining_handoffs(contended, [b"first"])


def test_new_nodes_answer_recall():
    with start_mixed_cluster("old-new-new") as cluster:
        contended = ContendedName(cluster)
        # A request for NL reads the value, so the master defers it until the recall has an answer.
        reader = cluster.connect(MASTER_ID)
        reader_lock = reader.acquire_lock(contended.name, "NL")
        assert reader.run_command("VALUE.GET", reader_lock) == b"initial"
        contended.send_release()
        verify_remaining_handoffs(contended, [b"first"])


@pytest.mark.parametrize("release_names", ["old-old-new", "old-new-old"])
@pytest.mark.parametrize("failed_role", ROLE_IDS)
def test_crash_during_handoff(release_names, failed_role):
    with start_mixed_cluster(release_names) as cluster:
        contended = ContendedName(cluster)
        cluster.pause_node(MASTER_ID)
        contended.send_release()
        assert not contended.waiter.has_input(0.1)
        cluster.kill_nodes(ROLE_IDS[failed_role])
        if failed_role != "master":
            cluster.resume_node(MASTER_ID)
        if failed_role == "waiter":
            verify_grant(contended.last_waiter, contended.last_lock, contended.holder_token,
                         [b"first", None])
        else:
            verify_remaining_handoffs(contended, [b"first", None])


@pytest.mark.manual  # The known bugs of 0.5.0 could fail it.
@pytest.mark.parametrize("seed", range(6))
def test_contended_load_with_crashes(seed):
    generator = random.Random(seed)
    with start_mixed_cluster("old-old-old-new-old") as cluster, HandoffLoad(cluster) as load:
        for _ in range(8):
            load.wait_for_grants(300)
            time.sleep(1)  # After 7.5 s of consecutive failures, requests get TRYAGAIN.
            node_id = generator.choice(cluster.node_ids)
            load.kill_node(node_id)
            cluster.wait_for_members(cluster.list_other_nodes([node_id]))
            cluster.binary = generator.choice([OLD, NEW]).binary
            cluster.start_node(node_id)
            cluster.wait_for_members(cluster.node_ids)
            load.start_sessions(node_id)
        load.wait_for_grants(300)
        print(f"grant_counts={load.grant_counts}")
