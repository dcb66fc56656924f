# case: API-39
"""Some C functions return OK for a NULL handle, or for one that has outlived its node.

--control makes the same mistakes with functions that check.
"""

import ctypes
import sys

from c_api import call_function, destroy_handle, get_output
from harness import Cluster, run_reproduction


def run_scenario():
    with Cluster(1) as cluster:
        node = get_output("node_attach", bytes(cluster.directory / "node-0.sock"))
        queue, output = get_output("node_create_queue", node), ctypes.create_string_buffer(16)
        transaction = get_output("node_begin_transaction", node, None)
        destroy_handle("node", node)
        calls = ([("node_create_queue", None, output), ("queue_flush_disk", queue, None)]
                 if "--control" in sys.argv else
                 [("node_begin_batch", None, output), ("queue_watch_descriptor", queue, -1),
                  ("queue_wake", queue), ("queue_get_file_descriptor", queue, output),
                  ("transaction_get_id", transaction, output)])
        statuses = {call[0]: call_function(*call) for call in calls}
    return "ok" in statuses.values(), f"expected: invalid_argument and fenced; actual: {statuses}"


run_reproduction(run_scenario)
