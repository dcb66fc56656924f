"""Measures the stalls of a cluster's nodes, independently of the nodes' own measurements."""

import concurrent.futures
import contextlib
import multiprocessing
import time

from support.resp import RespClient
from support.waiting import TIMEOUT

# Seconds. No shorter response time counts towards a demotion.
MIN_STALL_DURATION = 0.0075
PING_INTERVAL = 0.001


def measure_node_stalls(socket_file, stop_event):
    """Returns the (start_time, end_time) of each slow PING. A node that is down has no stall."""
    stalls = []
    while not stop_event.is_set():
        with contextlib.suppress(OSError, EOFError), RespClient(socket_file) as client:
            start_time = time.time()
            while not stop_event.is_set():
                time.sleep(PING_INTERVAL)
                client.run_command("PING")
                end_time = time.time()
                if end_time - start_time >= MIN_STALL_DURATION:
                    stalls.append((start_time, end_time))
                start_time = end_time
        time.sleep(PING_INTERVAL)
    return stalls


def run_monitor(socket_files, start_event, stop_event, result_queue):
    with concurrent.futures.ThreadPoolExecutor(len(socket_files)) as executor:
        results = executor.map(lambda path: measure_node_stalls(path, stop_event), socket_files)
        start_event.set()
        result_queue.put([stall for stalls in results for stall in stalls])


@contextlib.contextmanager
def record_stalls(cluster):
    """Yields a list that has the stalls of all nodes after the block.

    The monitor is a process, because the test's threads would delay a thread.
    """
    context = multiprocessing.get_context("spawn")
    start_event, stop_event, result_queue = context.Event(), context.Event(), context.Queue()
    socket_files = [cluster.get_socket_file(node_id) for node_id in cluster.nodes]
    process = context.Process(target=run_monitor, daemon=True,
                              args=(socket_files, start_event, stop_event, result_queue))
    process.start()
    stalls = []
    try:
        assert start_event.wait(TIMEOUT), "the stall monitor did not start"
        yield stalls
        stop_event.set()
        stalls += result_queue.get(timeout=TIMEOUT)
    finally:
        process.kill()
        process.join()
