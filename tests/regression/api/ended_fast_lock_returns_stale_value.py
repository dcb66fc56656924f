# case: API-41
"""get_value returns a stale value as valid for a lock whose transaction has ended.

Trigger: no fault. A transaction reads the value of a fast-path lock, takes another fast-path lock,
and ends. Another node then writes the value. --control omits the second lock.
"""

import sys

from c_api import PR, ReleaseOptions, ValueBlock, call_function, destroy_handle, get_output
from harness import Cluster, run_reproduction


def write_value(client, lock_id, value):
    for command in (("CONVERT", "EX"), ("VALUE.SET", value), ("CONVERT", "NL")):
        assert client.execute(command[0], lock_id, command[1]) == "OK"


def run_scenario():
    with Cluster(2) as cluster:
        writer = cluster.connect(1)
        writer_lock = writer.acquire_lock("page", "NL")
        write_value(writer, writer_lock, "old")
        node = get_output("node_attach", bytes(cluster.directory / "node-0.sock"))
        for _ in range(1000):  # The node gets a delegation, and publishes it.
            destroy_handle(
                "lock", get_output("node_acquire", node, b"page", 4, PR, None, None, None)
            )
        transaction, value = get_output("node_begin_transaction", node, None), ValueBlock()
        lock = get_output("transaction_acquire", transaction, b"page", 4, PR, None)
        assert call_function("node_get_value", node, lock, value) == "ok"
        if "--control" not in sys.argv:
            get_output("transaction_acquire", transaction, b"page", 4, PR, None)
        status = call_function("transaction_end", transaction, ReleaseOptions(acknowledge=True))
        assert status == "ok"
        write_value(writer, writer_lock, "new")
        value = ValueBlock()
        status = call_function("node_get_value", node, lock, value)
    return status == "ok", (
        f"expected: invalid_argument; actual: {status}, {value.bytes}, is_valid={value.is_valid}"
    )


run_reproduction(run_scenario)
