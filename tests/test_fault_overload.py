"""Clients that offer far more requests than a master can serve."""

import concurrent.futures
import contextlib
import socket
import time

import pytest

from support.counter_load import CounterLoad
from support.fault_cluster import FAULT_TIMING, start_fault_cluster
from support.resp import encode_command
from support.survival import QueuedResource, acquire_lock
from support.waiting import wait_until

MASTER_ID, FLOODED_IDS = 0, [1, 2]
NAME = f"@{MASTER_ID}/contended"
LIMITS = "[limits]\nmax_lock_count = 20000\nmax_unanswered_request_count = 2000\n"
# An unbounded queue of this many requests would take several times MAX_GROWTH.
REFUSAL_COUNT = 1_000_000
MAX_GROWTH = 16 << 20


def send_forever(connection, command):
    batch = encode_command(*command) * 1000
    with contextlib.suppress(BrokenPipeError):
        while True:
            connection.sendall(batch)


def count_refusals(connection):
    refusal_count = 0
    while data := connection.recv(1 << 20):
        refusal_count += data.count(b"TRYAGAIN")
    return refusal_count


@contextlib.contextmanager
def flood_nodes(cluster, command):
    """Sends `command` without a pause to each flooded node, and checks that each refused some."""
    connections = [cluster.connect(node_id, protocol=3).socket for node_id in FLOODED_IDS]
    with concurrent.futures.ThreadPoolExecutor(2 * len(connections)) as executor:
        senders = [executor.submit(send_forever, each, command) for each in connections]
        readers = [executor.submit(count_refusals, each) for each in connections]
        try:
            yield
        finally:
            for connection in connections:
                connection.shutdown(socket.SHUT_RDWR)
    assert [sender.result() for sender in senders] == [None] * len(senders)
    assert min(reader.result() for reader in readers) > 0


def throttle_master(cluster, refusal_count):
    """Lets the master run a tenth of the time, until `refusal_count` more requests are refused."""
    def get_refusal_count():
        return sum(cluster.get_info(node_id)["retryable_count"] for node_id in FLOODED_IDS)

    def run_duty_cycle():
        cluster.pause_node(MASTER_ID)
        time.sleep(0.09)
        current_count = get_refusal_count()
        cluster.resume_node(MASTER_ID)
        return current_count >= expected_count

    expected_count = get_refusal_count() + refusal_count
    wait_until(run_duty_cycle, f"{refusal_count} requests are refused")


def get_resident_size(process):
    with open(f"/proc/{process.pid}/status") as status:
        return next(int(line.split()[1]) << 10 for line in status if line.startswith("VmRSS"))


@pytest.mark.release_only
@pytest.mark.parametrize("options", [["NOWAIT"], []], ids=["unanswered", "queued"])
def test_excess_requests_are_refused_in_bounded_memory_and_nobody_is_evicted(options):
    with start_fault_cluster(3, FAULT_TIMING + LIMITS) as cluster:
        incarnations = cluster.get_incarnations(cluster.node_ids)
        resource = QueuedResource(cluster, MASTER_ID, FLOODED_IDS)
        blocker = acquire_lock(cluster, MASTER_ID, NAME, "EX")
        with flood_nodes(cluster, ["LOCK", NAME, "EX", "ASYNC", *options]):
            throttle_master(cluster, REFUSAL_COUNT // 4)
            sizes = {process: get_resident_size(process) for process in cluster.nodes.values()}
            throttle_master(cluster, REFUSAL_COUNT)
            for process, size in sizes.items():
                assert get_resident_size(process) - size < MAX_GROWTH

        assert blocker.client.run_command("UNLOCKALL") == 1
        prober = cluster.connect(MASTER_ID)
        wait_until(lambda: prober.can_lock(NAME), "the requests of the flood are gone")
        resource.verify()
        with CounterLoad(cluster) as load:
            load.verify(cluster.node_ids)
        assert cluster.get_incarnations(cluster.node_ids) == incarnations
