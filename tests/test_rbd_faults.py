"""Faults of a real Ceph under load, checked from the clients' records.

The tests marked `manual` are the full runs, with time limits.
"""

import collections
import concurrent.futures
import contextlib
import itertools
import json
import re
import signal
import subprocess
import threading
import time

import pytest
from local_ceph import MONITOR_NAMES, OSD_NAMES, POOL_NAME, start_ceph_cluster

from support.cluster import pause_process
from support.rbd_cluster import provide_ceph, start_rbd_cluster  # noqa: F401
from support.resp import RespClient
from support.survival import check_survival
from support.waiting import wait_until

# Debian's librbd is not instrumented.
pytestmark = [pytest.mark.release_only, pytest.mark.exclusive_cpus]

OBJECT_SIZE = 4 << 20
FIRST_DATA_OBJECT_INDEX = 577
OBJECT_COUNT = 24  # So each OSD is the primary of several.
BOOKING_SIZE = 16
MAX_STALLS_S = {"kill": 1.0, "pause": 5.0}
MAX_GRANT_DELAY_S = 0.05


class BookingLoad:
    """On each node, sessions that write bookings at new offsets, and one that only takes locks."""

    def __init__(self, cluster):
        self._cluster = cluster
        self._numbers = itertools.count(1)
        self._confirmed_numbers = []
        self._stop_event = threading.Event()
        self._sessions = list(itertools.product(
            cluster.node_ids, [self._write_booking] * 4 + [self._acquire_free_lock]))
        self._start_times = [0.0] * len(self._sessions)  # Of each session's last finished step.
        self._delays = collections.defaultdict(list)
        self._futures = []

    @contextlib.contextmanager
    def run_sessions(self):
        with concurrent.futures.ThreadPoolExecutor(len(self._sessions)) as executor:
            self._futures = [executor.submit(self._run_session, index)
                             for index in range(len(self._sessions))]
            try:
                yield self
            finally:
                self._stop_event.set()
        for future in self._futures:
            future.result()

    def wait_for_progress(self):
        """Returns once each object has had a further booking, and each session a further step."""
        start_time, first_index = time.monotonic(), len(self._confirmed_numbers)

        def has_progress():
            for future in self._futures:
                if future.done():
                    future.result()
            objects = {number % OBJECT_COUNT for number in self._confirmed_numbers[first_index:]}
            return min(self._start_times) > start_time and len(objects) == OBJECT_COUNT

        wait_until(has_progress, "each session makes progress")

    def take_max_delays(self):
        """Returns the seconds of the slowest booking and the slowest grant since the last call."""
        delays, self._delays = self._delays, collections.defaultdict(list)
        return max(delays[self._write_booking]), max(delays[self._acquire_free_lock])

    def verify_bookings(self):
        client = self._cluster.connect(0)
        objects = [client.run_command("DISK.READ", index * OBJECT_SIZE, OBJECT_SIZE)
                   for index in range(OBJECT_COUNT)]
        for number in self._confirmed_numbers:
            index, offset = divmod(self._get_offset(number), OBJECT_SIZE)
            assert objects[index][offset:offset + BOOKING_SIZE] == b"%016d" % number, "a lost write"
        print(f"booking_count={len(self._confirmed_numbers)}")

    @staticmethod
    def _get_offset(number):
        """CounterLoad has the first MiB."""
        return number % OBJECT_COUNT * OBJECT_SIZE + (1 << 20) + (
            number // OBJECT_COUNT * BOOKING_SIZE)

    def _run_session(self, index):
        node_id, run_step = self._sessions[index]
        with RespClient(self._cluster.get_socket_file(node_id)) as client:
            while not self._stop_event.wait(0.005):
                start_time = time.monotonic()
                run_step(client)
                self._delays[run_step].append(time.monotonic() - start_time)
                self._start_times[index] = start_time
                assert client.run_command("UNLOCKALL") == 1

    def _write_booking(self, client):
        number = next(self._numbers)
        client.acquire_lock(f"seat/{number}", "EX")
        assert client.run_command("DISK.WRITE", self._get_offset(number), b"%016d" % number,
                                  f"seat/{number}") == "OK"
        self._confirmed_numbers.append(number)

    def _acquire_free_lock(self, client):
        client.acquire_lock(f"free/{time.monotonic_ns()}/{id(client)}", "EX")


@contextlib.contextmanager
def inject_daemon_fault(ceph, fault, name):
    if fault == "kill":
        ceph.kill_daemons(name)
    else:
        pause_process(ceph.daemons[name])
    try:
        yield
    finally:
        if fault == "kill":
            ceph.start_daemon(name)
        else:
            ceph.daemons[name].send_signal(signal.SIGCONT)


def run_daemon_faults(ceph, faults, min_duration_s=0):
    """Returns (fault, name, stall of I/O, delay of grants), which include each daemon's return."""
    results = []
    with start_rbd_cluster(ceph, 3) as cluster:
        incarnations = cluster.get_incarnations(cluster.node_ids)
        with BookingLoad(cluster).run_sessions() as load:
            for fault, name in faults:
                load.wait_for_progress()
                load.take_max_delays()
                with inject_daemon_fault(ceph, fault, name):
                    time.sleep(min_duration_s)
                    load.wait_for_progress()
                ceph.wait_for_redundancy()
                load.wait_for_progress()
                results.append((fault, name, *load.take_max_delays()))
                print("%s %s: stall_s=%.2f grant_delay_s=%.3f" % results[-1], flush=True)
        load.verify_bookings()
        assert cluster.get_incarnations(cluster.node_ids) == incarnations, "a node was evicted"
    return results


def test_faults_of_osds_and_monitors_lose_no_write_and_evict_nobody(ceph):
    run_daemon_faults(ceph, [("kill", "osd.0"), ("pause", "osd.1"), ("kill", "mon.a"),
                             ("pause", "mon.b")])


@pytest.mark.manual
def test_fault_of_each_daemon_in_turn_meets_the_time_limits(ceph):
    results = run_daemon_faults(ceph, itertools.product(MAX_STALLS_S, OSD_NAMES + MONITOR_NAMES), 5)
    assert [(fault, name) for fault, name, stall_s, grant_delay_s in results
            if stall_s > MAX_STALLS_S[fault] or grant_delay_s > MAX_GRANT_DELAY_S] == []


def test_locks_are_granted_while_all_data_io_stalls(ceph):
    with start_rbd_cluster(ceph, 3) as cluster, check_survival(cluster):
        writer = cluster.connect(0)
        writer.allow_unguarded_writes()
        with contextlib.ExitStack() as faults:
            for name in OSD_NAMES:
                faults.enter_context(inject_daemon_fault(ceph, "pause", name))
            writer.send_command("DISK.WRITE", 0, "stalled")
            end_time = time.monotonic() + 3  # Beyond the suspicion timeout.
            clients = itertools.cycle([cluster.connect(node_id) for node_id in cluster.node_ids])
            while time.monotonic() < end_time:
                next(clients).acquire_lock(f"free/{time.monotonic_ns()}", "EX")
                time.sleep(0.01)
            assert not writer.has_input()
        assert writer.read_reply() == "OK"
    ceph.wait_for_redundancy()


def test_reads_that_wait_for_one_osd_delay_no_others():
    # osd.0 has a replica of every placement group, and a primary serves reads only for 0.8 times
    # osd_heartbeat_grace after each replica's last answer. The grace also keeps osd.0 up.
    with (start_ceph_cluster({"osd_heartbeat_grace": 600}) as ceph,
          start_rbd_cluster(ceph, 1) as cluster):
        name = re.search(r'^rbd_image = "(.*)"$', cluster.config_file.read_text(), re.M)[1]
        prefix = json.loads(subprocess.check_output(
            ["rbd", "--conf", ceph.config_file, "info", "--format", "json", f"{POOL_NAME}/{name}"]
        ))["block_name_prefix"]
        offsets = {ceph.run_command("osd map", pool=POOL_NAME, object=(
            f"{prefix}.{FIRST_DATA_OBJECT_INDEX + index:016x}"))["acting_primary"]:
            index * OBJECT_SIZE for index in range(64)}
        clients = [cluster.connect(0) for _ in range(40)]  # Their reads exceed librados' 100 MiB.
        with inject_daemon_fault(ceph, "pause", "osd.0"):
            for client in clients:
                client.send_command("DISK.READ", offsets[0], OBJECT_SIZE)
            time.sleep(2)
            assert cluster.connect(0).run_command("DISK.READ", offsets[1], 1) == b"\0"
            assert not any(client.has_input() for client in clients)
        assert all(client.read_reply() == bytes(OBJECT_SIZE) for client in clients)
