"""Pages and commit numbers through the socket, Python and C, also when nodes are killed."""

import asyncio
import collections
import concurrent.futures
import contextlib
import random
import signal
import subprocess
import threading

import interlock
import interlock.aio
import pytest
from interlock import Page, PageState

from support.cluster import BINARY
from support.fault_cluster import FAULT_TIMING, start_fault_cluster
from support.resp import get_error_code
from support.waiting import TIMEOUT, wait_until

HANDLER_SETTINGS = FAULT_TIMING + "[sessions]\nhas_recovery_handler = true\n"


@pytest.fixture(name="cluster", scope="module")
def start_cluster_without_demotions():
    """On a busy host, a demotion would turn `current` into `copy_or_disk`."""
    with start_fault_cluster(2, "[timing]\nsuspicion_timeout_ms = 30000\n"
                                "[policy]\nis_demotion_enabled = false\n") as cluster:
        yield cluster


def connect(cluster, node_id):
    return interlock.Client(cluster.get_socket_file(node_id))


def write_page(cluster, node_id, name, data, version, **options):
    with connect(cluster, node_id) as client, client.acquire(name, "EX") as lock:
        lock.set_page(data, version, **options)


def read_page(cluster, node_id, name):
    with connect(cluster, node_id) as client, client.acquire(name, "PR") as lock:
        while (page := lock.get_page()).state == PageState.UNKNOWN:
            pass
        return page


def test_page_moves_between_nodes_until_its_write_is_confirmed(cluster, name):
    assert read_page(cluster, 0, name) == Page(PageState.ON_DISK, 0, None)
    data = random.randbytes(65536)
    write_page(cluster, 0, name, data, 2**62)
    assert read_page(cluster, 1, name) == Page(PageState.CURRENT, 2**62, data)
    with connect(cluster, 0) as writer, connect(cluster, 1) as reader:
        assert writer.list_unwritten_pages() == {name.encode(): 2**62}
        reader.confirm_page_written(name, 2**62)
        wait_until(lambda: not writer.list_unwritten_pages(), "the writer learns of the write")


def test_asyncio_client_passes_pages_and_commit_numbers(cluster, name):
    async def run_clients():
        async with (await interlock.aio.connect(cluster.get_socket_file(0)) as writer,
                    await interlock.aio.connect(cluster.get_socket_file(1)) as reader):
            names = [f"{name}/{index:03}" for index in range(200)]  # More than one reply lists.
            for page_name in names:
                async with await writer.acquire(page_name, "EX") as lock:
                    version = await writer.issue_commit_number()
                    await lock.set_page(b"bytes", version)
            async with await reader.acquire(names[-1], "PR") as lock:
                assert await lock.get_page() == Page(PageState.CURRENT, version, b"bytes")
                assert await reader.get_commit_number() >= version
            assert [key.decode() for key in await writer.list_unwritten_pages()] == names
            for page_name in names:
                await writer.confirm_page_written(page_name, version)
            assert await writer.list_unwritten_pages() == {}

    asyncio.run(run_clients())


def test_socket_refuses_invalid_page_commands(cluster, name):
    client = cluster.connect(0)
    writer = client.acquire_lock(name, "EX")
    reader = client.acquire_lock(name + "/read", "PR")
    null_lock = client.acquire_lock(name, "NL")
    for command in [("PAGE.SET", reader, 1, "bytes"), ("PAGE.SET", writer, -1, "bytes"),
                    ("PAGE.SET", writer, 1, ""), ("PAGE.SET", writer, 1, "x" * 65537),
                    ("PAGE.SET", writer, 1, "bytes", "DIRTY"), ("PAGE.GET", null_lock),
                    ("PAGE.GET", 1), ("PAGE.WRITTEN", "", 1), ("PAGE.WRITTEN", name, "new"),
                    ("PAGE.UNWRITTEN", "x" * 256)]:
        assert get_error_code(client.run_command(*command)) == "ERR", command
    assert client.run_command("PAGE.UNWRITTEN") == []


def test_c_program_passes(cluster):
    result = subprocess.run(
        [BINARY.with_name("c_page_test"), cluster.get_socket_file(0), cluster.get_socket_file(1)],
        capture_output=True, text=True, timeout=TIMEOUT, check=False)
    assert (result.returncode, result.stdout) == (0, "passed\n"), result.stderr


# With "@2/", the node that dies is also the master, so the stamp dies with the only copy.
@pytest.mark.parametrize("name", ["@0/page", "@2/page"])
def test_page_whose_only_copy_died_without_a_lock_awaits_the_recovery(name):
    with (start_fault_cluster(3, HANDLER_SETTINGS) as cluster,
          subprocess.Popen([BINARY.with_name("handle_recoveries"), cluster.get_socket_file(0)],
                           stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as handler):
        try:
            assert handler.stdout.readline() == b"ready\n"
            write_page(cluster, 1, name, b"first", 1)
            write_page(cluster, 2, name, b"second", 2)
            cluster.kill_nodes(2)
            if name == "@0/page":
                assert read_page(cluster, 1, name) == Page(PageState.AWAITS_RECOVERY, 1, b"first")
                assert read_page(cluster, 0, name) == Page(PageState.AWAITS_RECOVERY, 1, b"first")
            handler.stdin.write(b"complete\n")
            wait_until(lambda: read_page(cluster, 1, name).state != PageState.AWAITS_RECOVERY,
                       "the recovery is complete")
            assert read_page(cluster, 1, name) == Page(PageState.COPY_OR_DISK, 1, b"first")
        finally:
            handler.kill()


def test_unwritten_page_survives_the_death_of_its_master():
    with start_fault_cluster(3) as cluster:
        write_page(cluster, 1, "@2/page", b"bytes", 1)
        cluster.kill_nodes(2)
        assert read_page(cluster, 0, "@2/page").data == b"bytes"
        wait_until(
            lambda: read_page(cluster, 0, "@2/page") == Page(PageState.COPY_OR_DISK, 1, b"bytes"),
            "no departure is unrecovered")


def test_commit_number_rises_after_a_cold_start():
    with start_fault_cluster(2) as cluster:
        with connect(cluster, 1) as client:
            number = max(client.issue_commit_number() for _ in range(100))
        cluster.kill_nodes(0, 1)
        for node_id in cluster.node_ids:
            cluster.spawn_node(node_id)
        cluster.wait_for_members(cluster.node_ids)
        with connect(cluster, 0) as client:
            assert client.get_commit_number() > number


class PageLoad:
    """Writers on every node. The shared disk records each page's latest version under its lock."""

    PAGE_COUNT = 4

    def __init__(self, cluster):
        self.cluster = cluster
        self.is_stopped = threading.Event()
        self.state_counts = collections.Counter()

    def run_writer(self, node_id):
        while not self.is_stopped.wait(0.01):
            with (contextlib.suppress(OSError, interlock.InterlockError),
                  connect(self.cluster, node_id) as client):
                while not self.is_stopped.is_set():
                    self.change_page(client, random.randrange(self.PAGE_COUNT))

    def change_page(self, client, index):
        name = f"page/{index}"
        lock = client.acquire(name, "EX")
        try:
            page = lock.get_page()
            latest = client.read_disk(index * 8, 8)
            version = client.issue_commit_number()
            assert version > int.from_bytes(latest), "the commit number has not risen"
            assert page.state != PageState.CURRENT or page.data == latest * 1024, "a stale page"
            self.state_counts[page.state] += 1
            client.write_disk(index * 8, version.to_bytes(8))
            lock.set_page(version.to_bytes(8) * 1024, version)
        except BaseException:
            client.close()  # The node then invalidates the value, and with it the page.
            raise
        lock.release()

    def wait_for_progress(self):
        count = self.state_counts[PageState.CURRENT]
        wait_until(lambda: self.state_counts[PageState.CURRENT] >= count + 100, "pages move")


def test_no_page_is_stale_and_numbers_rise_through_kills_pauses_and_leaves():
    with (start_fault_cluster(3) as cluster,
          concurrent.futures.ThreadPoolExecutor(6) as executor):
        load = PageLoad(cluster)
        writers = [executor.submit(load.run_writer, index % 3) for index in range(6)]
        try:
            for node_id, signal_number in [(0, signal.SIGKILL), (1, signal.SIGTERM),
                                           (2, signal.SIGKILL)]:
                load.wait_for_progress()
                cluster.stop_node(node_id, signal_number)
                load.wait_for_progress()
                cluster.start_node(node_id)
            cluster.pause_node(0)
            cluster.wait_for_departure(0, observer_id=1)
            cluster.resume_node(0)
            load.wait_for_progress()
        finally:
            load.is_stopped.set()
            for writer in writers:
                writer.result()
