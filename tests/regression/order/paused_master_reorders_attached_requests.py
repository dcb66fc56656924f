# case: ORDER-9 --local-first @race
# case: ORDER-9 --remote-first @race
# case: ORDER-9 --two-clients @race
# case: ORDER-9 --local-first --backlog @race
# case: ORDER-9 --two-clients --backlog @race
"""A resumed master serves the request of an attached process out of order.

Node 0 masters the name, and is paused while two requests for it are submitted 30 ms apart. One
comes from a process that is attached to node 0. The other comes from node 1, or with --two-clients
from a second attachment.

--backlog first lets 50 threads of the earlier client release 10,000 other locks.
--control leaves the pause out.
"""

import ctypes
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from c_api import BLOCKING, EX, GRANTED, Event, call_function, get_output
from harness import Cluster, run_reproduction

CONFIG = ("[timing]\nlease_period_ms = 10000\nsuspicion_timeout_ms = 60000\n"
          "[policy]\nis_demotion_enabled = false\n")
TRIAL_COUNT = 6
THREAD_COUNT = 50
BACKLOG_SIZE = 10_000  # Each thread's part fits into its submission ring.


def attach_node(cluster, node_id):
    return get_output("node_attach", bytes(cluster.directory / f"node-{node_id}.sock"))


def request_lock(queue, name):
    return get_output("queue_request_lock", queue, None, name.encode(), len(name), EX, None, None)


def release_locks(executor, node, locks):
    barrier = threading.Barrier(THREAD_COUNT)

    def release_part(thread_index):
        barrier.wait()
        for lock in locks[thread_index::THREAD_COUNT]:
            assert call_function("node_release", node, lock, None) == "ok"

    list(executor.map(release_part, range(THREAD_COUNT)))


def wait_for_first_event(queue):
    event = Event()
    count = get_output("queue_poll", queue, event, ctypes.sizeof(event), 1, 15_000_000_000)
    assert count == 1, "a request has no event after 15 s"
    return event.type if event.type != BLOCKING else wait_for_first_event(queue)


def reproduce():
    overtaken_count = 0
    with Cluster(2, extra_config=CONFIG) as cluster, ThreadPoolExecutor(THREAD_COUNT) as executor:
        nodes = [attach_node(cluster, 0),
                 attach_node(cluster, 0 if "--two-clients" in sys.argv else 1)]
        queues = [get_output("node_create_queue", node) for node in nodes]
        for index in range(TRIAL_COUNT):
            is_reversed = "--remote-first" in sys.argv or ("--two-clients" in sys.argv
                                                           and index % 2 == 1)
            earlier, later = reversed(queues) if is_reversed else queues
            backlog_queue = get_output("node_create_queue", nodes[is_reversed])
            locks = [request_lock(backlog_queue, f"@0/backlog/{index}/{number}")
                     for number in range(BACKLOG_SIZE if "--backlog" in sys.argv else 0)]
            assert all(wait_for_first_event(backlog_queue) == GRANTED for _ in locks)
            # The later client's input becomes readable first.
            request_lock(later, f"@0/warm/{index}")
            assert wait_for_first_event(later) == GRANTED
            if "--control" not in sys.argv:
                cluster.pause_node(0)
            request_lock(later, f"@0/other/{index}")
            if locks:
                release_locks(executor, nodes[is_reversed], locks)
            for queue in (earlier, later):
                time.sleep(0.03)
                request_lock(queue, f"@0/seat/{index}")
            time.sleep(0.03)
            cluster.resume_node(0)
            assert wait_for_first_event(later) == GRANTED
            event_types = [wait_for_first_event(queue) for queue in (earlier, later)]
            overtaken_count += event_types[0] != GRANTED
    return overtaken_count != 0, f"overtaken requests: expected 0, actual {overtaken_count}"


run_reproduction(reproduce)
