# case: OPS-6 @race
"""`waits` omits waits of 2.5 s while thousands of older requests queue on one hot table.

11 resources have waiters, fewer than the 16 of a sample. --control queues 20 requests on the table
instead of 5,000.
"""

import json
import sys
import time

from harness import Cluster, run_reproduction

TABLE_WAITER_COUNT = 20 if "--control" in sys.argv else 5000
ROW_NAMES = [f"row/{index}" for index in range(10)]
WAIT_MS = 2500


def reproduce_fault():
    with Cluster(2) as cluster:
        holder, ddl, table_waiter = cluster.connect(1), cluster.connect(1), cluster.connect(0)
        holder.acquire_lock("table/seat", "CW")
        for name in ROW_NAMES:
            holder.acquire_lock(name, "EX")
        ddl.acquire_lock("table/seat", "EX", "ASYNC")
        assert ddl.read_push()[0] == "queued"
        for _ in range(TABLE_WAITER_COUNT):
            table_waiter.acquire_lock("table/seat", "CW", "NOTXN", "ASYNC")
        row_waiters = [cluster.connect(0) for _ in ROW_NAMES]
        for client, name in zip(row_waiters, ROW_NAMES):
            client.send("LOCK", name, "EX", "TIMEOUT", WAIT_MS)
        for client in row_waiters:
            assert client.read_reply().get_code() == "TIMEOUT"
        time.sleep(1.5)
        # A resource has a second row if one of its samples has no holder.
        report = json.loads(cluster.run_operator_command("waits", "--json", "--limit", 100).stdout)
        assert not report["is_partial"] and not report["is_truncated"], report
        listed_count = len({wait["name"] for wait in report["waits"]} & set(ROW_NAMES))
        logged_count = sum(f'name="{name}"' in cluster.read_log("node-0") for name in ROW_NAMES)
        return (
            listed_count < len(ROW_NAMES),
            (
                f"{TABLE_WAITER_COUNT} table waiters: expected all {len(ROW_NAMES)} row waits of"
                f" {WAIT_MS} ms in `waits`; actual {listed_count}, and {logged_count} in the log"
            ),
        )


run_reproduction(reproduce_fault)
