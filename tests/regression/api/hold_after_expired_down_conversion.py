# case: API-36
"""hold_at_least gives `invalid_argument` for a lock that has no pending request.

Trigger: the disk service is paused for 0.1 s with an asynchronous write in flight. A conversion
from EX to PR returns `ok` at its timeout of 30 ms, and hold_at_least follows.
--control omits the pause.
"""

import signal
import sys
import threading

from c_api import EX, PR, HoldResult, RequestOptions, call_function, get_output
from harness import Cluster, run_reproduction


def run_scenario():
    with Cluster(1) as cluster:
        node = get_output("node_attach", bytes(cluster.directory / "node-0.sock"))
        queue = get_output("node_create_queue", node)
        transaction = get_output("node_begin_transaction", node, None)
        lock = get_output("transaction_acquire", transaction, b"row", 3, EX, None)
        if "--control" not in sys.argv:
            cluster.disk.send_signal(signal.SIGSTOP)
            threading.Timer(0.1, cluster.disk.send_signal, [signal.SIGCONT]).start()
        assert call_function("queue_write_disk", queue, 0, b"x", 1, True, None) == "ok"
        options = RequestOptions(has_timeout=True, timeout_ns=30_000_000)
        assert call_function("node_convert", node, lock, PR, options) == "ok"
        statuses = [
            call_function(
                "transaction_hold_at_least", transaction, b"row", 3, mode, None, HoldResult()
            )
            for mode in (PR, EX)
        ]
    return "invalid_argument" in statuses, (
        f"hold_at_least in PR and EX: expected ok or retryable, actual {statuses}"
    )


run_reproduction(run_scenario)
