# case: API-46
"""Completed disk calls use up the threads that the node's RLIMIT_FSIZE permits.

The manual permits one thread or queue per 64 KiB. After one burst of reads, a second thread's
destructor fences the whole handle. With --control, the burst has 4 reads.
"""

import ctypes
import resource
import sys
import threading
import time

from c_api import EX, Event, call_function, destroy_handle, get_output
from harness import Cluster, run_reproduction

FILE_SIZE_LIMIT = 4 << 20
READ_COUNT = 4 if "--control" in sys.argv else FILE_SIZE_LIMIT // (64 << 10) - 3


def run_scenario():
    with Cluster(1) as cluster:
        resource.prlimit(cluster.nodes[0].pid, resource.RLIMIT_FSIZE, (FILE_SIZE_LIMIT, -1))
        node = get_output("node_attach", bytes(cluster.directory / "node-0.sock"))
        lock = get_output("node_acquire", node, b"row", 3, EX, None, None, None)
        queue, event = get_output("node_create_queue", node), Event()
        buffers = [ctypes.create_string_buffer(1) for _ in range(READ_COUNT)]
        for buffer in buffers:
            assert call_function("queue_read_disk", queue, 0, buffer, 1, None) == "ok"
        for _ in buffers:
            assert get_output("queue_poll", queue, event, ctypes.sizeof(event), 1, -1) == 1
        thread = threading.Thread(target=destroy_handle, args=("lock", lock))
        thread.start()
        thread.join()
        time.sleep(0.2)
        status = call_function("node_flush_disk", node)
    return status != "ok", f"call after the second thread: expected ok, actual {status}"


run_reproduction(run_scenario)
