# case: OPS-6 @race
"""After 16 MiB of history, `waits` silently omits long waits.

12 resources have waiters with long binary labels, which only shorten the run. Once the history file
has rotated or stopped growing, four more resources get a wait of 4 s each.
--control starts those four at once.
"""

import json
import sys
import time

from harness import Cluster, run_reproduction

HISTORY_SIZE = 0 if "--control" in sys.argv else 16 << 20
ROW_NAMES = [f"row/{index}" for index in range(4)]
WAIT_MS = 4000


def connect_with_label(cluster, index):
    client = cluster.connect(0)
    assert client.execute("TXN.LABEL", b"\xff" * 250 + b"%d" % index) == "OK"
    return client


def get_history_size(cluster):
    return sum(path.stat().st_size for path in cluster.directory.glob("node-0.waits*"))


def reproduce_fault():
    with Cluster(1) as cluster:
        holder = connect_with_label(cluster, 99)
        waiters = [connect_with_label(cluster, index) for index in range(16)]
        for index in range(12):
            name = b"\xfe" * 250 + b"%d" % index
            holder.acquire_lock(name, "EX")
            for waiter in waiters:
                waiter.acquire_lock(name, "PR", "ASYNC")
        deadline = time.monotonic() + 300
        while get_history_size(cluster) < HISTORY_SIZE and time.monotonic() < deadline:
            time.sleep(1)
        time.sleep(3)
        row_waiters = [cluster.connect(0) for _ in ROW_NAMES]
        for client, name in zip(row_waiters, ROW_NAMES):
            holder.acquire_lock(name, "EX")
            client.send("LOCK", name, "EX", "TIMEOUT", WAIT_MS)
        for client in row_waiters:
            assert client.read_reply().get_code() == "TIMEOUT"
        time.sleep(1.5)
        result = cluster.run_operator_command("waits", "--prefix", "row/", "--json")
        listed_count = len({wait["name"] for wait in json.loads(result.stdout)["waits"]})
        return (
            listed_count < len(ROW_NAMES) and result.returncode == 0,
            (
                f"history_mib={get_history_size(cluster) >> 20}: expected {len(ROW_NAMES)} waits of"
                f" {WAIT_MS} ms or a failure; actual {listed_count},"
                f" exit_status={result.returncode}"
            ),
        )


run_reproduction(reproduce_fault)
