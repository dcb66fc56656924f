# case: WAIT-20 --long-outage
# case: ORDER-20
"""A conversion that waits at its node for earlier writes has no position at its master.

Trigger: the disk service is paused with an asynchronous write in flight. Its session converts from
EX to NL and back to EX, and another node requests a conversion to EX 0.1 s later.
With --long-outage, the first conversion to EX is submitted after 8.5 s, and must get `retryable`.
--control omits the write.
"""

import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from c_api import EX, NL, RequestOptions, call_function, get_output
from harness import Cluster, run_reproduction


def acquire_row(cluster, node_id, mode):
    node = get_output("node_attach", bytes(cluster.directory / f"node-{node_id}.sock"))
    transaction = get_output("node_begin_transaction", node, None)
    return node, get_output("transaction_acquire", transaction, b"row", 3, mode, None)


def convert_lock(node, lock, mode, timeout_ms):
    options = RequestOptions(has_timeout=True, timeout_ns=timeout_ms * 1_000_000)
    return call_function("node_convert", node, lock, mode, options)


def run_scenario():
    is_long_outage = "--long-outage" in sys.argv
    with Cluster(2) as cluster, ThreadPoolExecutor() as executor:
        later = acquire_row(cluster, 1, NL)
        earlier = acquire_row(cluster, 0, EX)
        queue = get_output("node_create_queue", earlier[0])
        cluster.disk.send_signal(signal.SIGSTOP)
        time.sleep(0.05)
        if "--control" not in sys.argv:
            assert call_function("queue_write_disk", queue, 0, b"x", 1, True, None) == "ok"
        assert convert_lock(*earlier, NL, 30) == "ok"
        time.sleep(8.5 if is_long_outage else 0)
        earlier_outcome = executor.submit(convert_lock, *earlier, EX, 5000)
        time.sleep(2.5 if is_long_outage else 0.1)
        later_outcome = executor.submit(convert_lock, *later, EX, 5000)
        time.sleep(0.1)
        cluster.disk.send_signal(signal.SIGCONT)
        statuses = earlier_outcome.result(), later_outcome.result()
    expected = "retryable" if is_long_outage else "ok"
    return statuses[0] != expected, (
        f"earlier conversion: expected {expected}, actual {statuses[0]}; later: {statuses[1]}"
    )


run_reproduction(run_scenario)
