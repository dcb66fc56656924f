# case: SQL-105 @race
"""A one-row statement takes seconds, because it checkpoints a bulk load of another database.

Node 0 commits 80 MB to the database `archive`. Node 1 meanwhile inserts single rows into `tickets`.
One of those statements copies the whole load from the log to its home frames before it returns.
The script compares CPU times, which do not depend on the host's load. No INSERT may take over 10%
of the CPU time of the load. With --control, the load has transactions of 50 pages.
"""

import sqlite3
import sys
import threading
import time

from harness import Cluster, run_reproduction, start_thread
from sqlite_fixture import get_uri, load_extension

PAGE_COUNT = 20_000
BATCH_SIZE = 50 if "--control" in sys.argv else PAGE_COUNT
# A busy host must not look like a failed node.
TIMING = "[timing]\nlease_period_ms = 5000\nsuspicion_timeout_ms = 30000\n"


def reproduce_fault():
    load_extension()
    with Cluster(3, extra_config=TIMING) as cluster:
        loader, seller = (
            sqlite3.connect(get_uri(cluster, node_id, name), uri=True, timeout=30,
                            isolation_level=None, check_same_thread=False)
            for node_id, name in enumerate(("archive", "tickets")))
        loader.execute("CREATE TABLE scan(content)")
        seller.execute("CREATE TABLE ticket(content)")
        is_loaded, samples = threading.Event(), []

        def sell_tickets():
            while not is_loaded.wait(0.02):
                cpu_time_s, start_time = time.thread_time(), time.monotonic()
                seller.execute("INSERT INTO ticket VALUES (zeroblob(3000))")
                samples.append((time.thread_time() - cpu_time_s, time.monotonic() - start_time))

        thread = start_thread(sell_tickets)
        load_cpu_time_s = -time.thread_time()
        for _ in range(PAGE_COUNT // BATCH_SIZE):
            loader.execute(
                "WITH RECURSIVE number(n) AS (VALUES(1) UNION ALL SELECT n + 1 FROM number LIMIT ?)"
                " INSERT INTO scan SELECT zeroblob(3900) FROM number", (BATCH_SIZE,))
        load_cpu_time_s += time.thread_time()
        is_loaded.set()
        thread.join()
        cpu_time_s, duration_s = max(samples)
        return cpu_time_s > load_cpu_time_s / 10, (
            f"slowest of {len(samples)} inserts: {duration_s:.2f} s, with {cpu_time_s:.3f} s of CPU"
            f" time; expected at most 10% of the load's {load_cpu_time_s:.2f} s")


run_reproduction(reproduce_fault)
