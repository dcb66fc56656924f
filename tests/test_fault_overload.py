"""Clients that offer far more requests than a master can serve."""

import concurrent.futures
import contextlib
import threading
import time

import pytest

from support.cluster import get_resident_size
from support.counter_load import CounterLoad
from support.fault_cluster import FAULT_TIMING, start_fault_cluster
from support.resp import encode_command
from support.survival import acquire_lock, create_queued_resources
from support.waiting import wait_until

MASTER_ID, FLOODED_IDS = 0, [1, 2]
NAME = f"@{MASTER_ID}/contended"
LIMITS = "[limits]\nmax_lock_count = 20000\nmax_unanswered_request_count = 2000\n"
# The memory that these permit, wait-for graphs included, is below MAX_GROWTH.
SMALL_LIMITS = "[limits]\nmax_lock_count = 1000\nmax_unanswered_request_count = 500\n"
NO_DEMOTION = "[policy]\nis_demotion_enabled = false\n"
# An unbounded queue of this many requests would take several times MAX_GROWTH.
REFUSAL_COUNT = 1_000_000
MAX_GROWTH = 16 << 20
# Seconds. A failure must last 7.5 s before any request expires.
SHORT_OVERLOAD_TIME = 3
# The resolver runs at most 8 rounds at once, and a graph of 40,000 waits takes up to 25 MiB.
MAX_GRAPH_SIZE = 8 * 25 << 20


def send_until_stopped(connection, command, is_stopping):
    """Returns the number of retryable errors.

    ASYNC commands are answered at once, so reading each batch's replies does not limit the load.
    It keeps the connection's own buffers, up to 20 MiB, out of the measurement.
    """
    batch = encode_command(*command) * 2000 + encode_command("PING")
    refusal_count = 0
    while not is_stopping.is_set():
        connection.sendall(batch)
        replies = bytearray()
        while b"+PONG" not in replies:
            data = connection.recv(1 << 20)
            assert data, "the node closed the connection"
            replies += data
        refusal_count += replies.count(b"TRYAGAIN")
    connection.close()
    return refusal_count


@contextlib.contextmanager
def flood_nodes(cluster, command):
    """Repeats `command` on each flooded node, and checks that each refused some."""
    connections = [cluster.connect(node_id, protocol=3).socket for node_id in FLOODED_IDS]
    is_stopping = threading.Event()
    with concurrent.futures.ThreadPoolExecutor(len(connections)) as executor:
        senders = [executor.submit(send_until_stopped, connection, command, is_stopping)
                   for connection in connections]
        try:
            yield
        finally:
            is_stopping.set()
    assert min(sender.result() for sender in senders) > 0


def throttle_master(cluster, resource, counters, refusal_count):
    """Lets the master run a tenth of the time, until `counters` have risen by `refusal_count`."""
    def get_refusal_count():
        return sum(info[counter] for info in map(cluster.get_info, FLOODED_IDS)
                   for counter in counters)

    def run_duty_cycle():
        cluster.pause_node(MASTER_ID)
        time.sleep(0.09)
        current_count = get_refusal_count()
        cluster.resume_node(MASTER_ID)
        resource.remove_expired_requests()
        return current_count >= expected_count

    expected_count = get_refusal_count() + refusal_count
    wait_until(run_duty_cycle, f"{refusal_count} requests are refused")


@pytest.mark.release_only
@pytest.mark.parametrize("options, limits, counters, max_growth", [
    (["NOWAIT"], LIMITS + NO_DEMOTION, ["retryable_count"], MAX_GROWTH),
    # The successor of a demoted master may answer every request, with a conflict.
    (["NOWAIT"], LIMITS, ["retryable_count", "conflict_count"], MAX_GROWTH),
    ([], SMALL_LIMITS, ["retryable_count"], MAX_GROWTH),
    ([], LIMITS, ["retryable_count"], MAX_GROWTH + MAX_GRAPH_SIZE),
], ids=["unanswered", "demoted_master", "queued", "long_queue"])
def test_excess_requests_are_refused_in_bounded_memory_and_nobody_is_evicted(
        options, limits, counters, max_growth):
    with start_fault_cluster(3, FAULT_TIMING + limits) as cluster:
        incarnations = cluster.get_incarnations(cluster.node_ids)
        resource = create_queued_resources(cluster, MASTER_ID, FLOODED_IDS)[-1]
        blocker = acquire_lock(cluster, MASTER_ID, NAME, "EX")
        with flood_nodes(cluster, ["LOCK", NAME, "EX", "ASYNC", *options]):
            throttle_master(cluster, resource, counters, REFUSAL_COUNT // 4)
            sizes = {process: get_resident_size(process) for process in cluster.nodes.values()}
            throttle_master(cluster, resource, counters, REFUSAL_COUNT)
            for process, size in sizes.items():
                assert get_resident_size(process) - size < max_growth

        assert blocker.client.run_command("UNLOCKALL") == 1
        prober = cluster.connect(MASTER_ID)
        wait_until(lambda: prober.can_lock(NAME), "the requests of the flood are gone")
        resource.verify_after_lasting_failure()
        with CounterLoad(cluster) as load:
            load.verify(cluster.node_ids)
        assert cluster.get_incarnations(cluster.node_ids) == incarnations


@pytest.mark.release_only
def test_overload_shorter_than_the_wait_bound_loses_no_queued_request():
    """The flood ends after a fixed time, so no request may expire, however slow the host is."""
    with start_fault_cluster(3, FAULT_TIMING + SMALL_LIMITS) as cluster:
        resource = create_queued_resources(cluster, MASTER_ID, FLOODED_IDS)[-1]
        blocker = acquire_lock(cluster, MASTER_ID, NAME, "EX")
        with flood_nodes(cluster, ["LOCK", NAME, "EX", "ASYNC"]):
            wait_until(lambda: all(cluster.get_info(node_id)["retryable_count"] > 0
                                   for node_id in FLOODED_IDS), "each flooded node refuses")
            end_time = time.monotonic() + SHORT_OVERLOAD_TIME
            while time.monotonic() < end_time:
                cluster.pause_node(MASTER_ID)
                time.sleep(0.09)
                cluster.resume_node(MASTER_ID)
                time.sleep(0.01)

        assert blocker.client.run_command("UNLOCKALL") == 1
        prober = cluster.connect(MASTER_ID)
        wait_until(lambda: prober.can_lock(NAME), "the requests of the flood are gone")
        resource.verify()
