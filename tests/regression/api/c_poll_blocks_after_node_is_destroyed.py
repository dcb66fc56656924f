# case: API-110
"""interlock_queue_poll() on a queue that has outlived its node never returns INTERLOCK_FENCED.

The node's handle is destroyed, and the queue's events are polled. Expected: a further poll returns
FENCED at once, as every other call on that queue does. It waits out its timeout, for ever if that
is negative, and returns OK.

--control calls interlock_queue_wake() instead of the further poll.
"""

import ctypes
import sys
import time

import harness
from c_api import Event, call_function, destroy_handle, get_output


def poll_queue(queue, timeout_s):
    event_count = ctypes.c_size_t()
    status = call_function("queue_poll", queue, Event(), ctypes.sizeof(Event), 1,
                           int(timeout_s * 1e9), ctypes.byref(event_count))
    return status, event_count.value


def check_poll():
    with harness.Cluster(1) as cluster:
        node = get_output("node_attach", bytes(cluster.directory / "node-0.sock"))
        queue = get_output("node_create_queue", node)
        destroy_handle("node", node)
        poll_queue(queue, 1)
        start_time = time.monotonic()
        status, event_count = ((call_function("queue_wake", queue), 0) if "--control" in sys.argv
                               else poll_queue(queue, 3))
        return status != "fenced" and event_count == 0, (
            f"expected: fenced; actual: {status} after {time.monotonic() - start_time:.1f} s")


harness.run_reproduction(check_poll)
