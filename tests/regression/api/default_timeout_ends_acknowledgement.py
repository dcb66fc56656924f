# case: API-21 @race
"""default_lock_timeout_ms ends an acknowledged down-conversion that has no timeout.

Trigger: default_lock_timeout_ms = 30, and the disk service is paused for 0.15 s with an
asynchronous write in flight. A later try-lock conflicts. --control omits the setting.
"""

import signal
import sys
import threading

from c_api import EX, PR, RequestOptions, call_function, get_output
from harness import Cluster, run_reproduction

CONFIG = "" if "--control" in sys.argv else "[sessions]\ndefault_lock_timeout_ms = 30\n"


def run_scenario():
    with Cluster(2, extra_config=CONFIG) as cluster:
        reader = cluster.connect(1)
        node = get_output("node_attach", bytes(cluster.directory / "node-0.sock"))
        queue = get_output("node_create_queue", node)
        transaction = get_output("node_begin_transaction", node, None)
        lock = get_output("transaction_acquire", transaction, b"row", 3, EX, None)
        cluster.disk.send_signal(signal.SIGSTOP)
        threading.Timer(0.15, cluster.disk.send_signal, [signal.SIGCONT]).start()
        assert call_function("queue_write_disk", queue, 0, b"x", 1, True, None) == "ok"
        status = call_function("node_convert", node, lock, PR, RequestOptions(acknowledge=True))
        reply = str(reader.execute("LOCK", "row", "PR", "NOWAIT"))
    return status == "ok" and reply.startswith("CONFLICT"), (
        f"expected: a lock ID after ok; actual: {status}, and then {reply}"
    )


run_reproduction(run_scenario)
