# case: SQL-103
"""The caches of idle connections fill max_lock_count, and a commit blocks its database for 30 s.

Node 1 has a limit of 5,000 locks. Five pooled connections have each scanned 800 pages, and are
idle. A sixth inserts 1,200 pages. The guide says that a cache halves whenever the node reaches
the limit, so that commit must succeed, or else fail within 10 s.
With --control, the pooled connections have been closed.
"""

import sqlite3
import sys
import time

from harness import Cluster, run_reproduction, start_thread
from sqlite_fixture import get_result_code, get_uri, load_extension

INSERT_SQL = (
    "WITH RECURSIVE number(n) AS (VALUES(1) UNION ALL SELECT n + 1 FROM number LIMIT ?)"
    " INSERT INTO scan SELECT zeroblob(3900) FROM number")
MAX_DURATION_S = 10


def open_connection(cluster, node_id):
    return sqlite3.connect(get_uri(cluster, node_id, "tickets"), uri=True, timeout=1,
                           isolation_level=None, check_same_thread=False)


def reproduce_fault():
    load_extension()
    with Cluster(3, extra_config="[limits]\nmax_lock_count = 5000\n") as cluster:
        reader, writer = open_connection(cluster, 0), open_connection(cluster, 1)
        reader.execute("CREATE TABLE scan(content)")
        reader.execute(INSERT_SQL, (800,))
        pool = [open_connection(cluster, 1) for _ in range(5)]
        for connection in pool:
            connection.execute("SELECT sum(length(content)) FROM scan").fetchall()
            if "--control" in sys.argv:
                connection.close()
        codes, busy_count, start_time = [], 0, time.monotonic()
        thread = start_thread(
            lambda: codes.append(get_result_code(writer.execute, INSERT_SQL, (1200,))))
        while thread.is_alive() and time.monotonic() - start_time < 45:
            code = get_result_code(reader.execute, "SELECT 1 FROM scan WHERE rowid = 0")
            busy_count += code == "SQLITE_BUSY"
            thread.join(0.2)
        duration_s = time.monotonic() - start_time
        return duration_s > MAX_DURATION_S, (
            f"INSERT of 1,200 pages: expected an end within {MAX_DURATION_S} s, actual {codes}"
            f" after {duration_s:.1f} s; a reader on node 0 got SQLITE_BUSY {busy_count} times")


run_reproduction(reproduce_fault)
