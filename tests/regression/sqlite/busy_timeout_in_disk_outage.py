# case: SQL-104
"""During an outage of the disk service, a statement outlasts its busy_timeout many times over.

The service is killed, and an idle connection with a busy_timeout of 1 s runs a SELECT. It must fail
after 250 ms plus busy_timeout. The script allows the 10 s by which a failure may delay a request on
top of that. With --control, the service runs, and a writer on another node blocks the SELECT.
"""

import sqlite3
import sys
import time

from harness import run_reproduction, start_thread
from sqlite_fixture import create_cluster, get_result_code, get_uri, load_extension

BUSY_TIMEOUT_S = 1
MAX_DURATION_S = 0.25 + BUSY_TIMEOUT_S + 10


def reproduce_fault():
    load_extension()
    with create_cluster(node_count=3) as cluster:
        writer, reader = (
            sqlite3.connect(get_uri(cluster, node_id, "tickets"), uri=True, timeout=BUSY_TIMEOUT_S,
                            isolation_level=None, check_same_thread=False) for node_id in (0, 1))
        writer.execute("CREATE TABLE seat(id)")
        reader.execute("SELECT * FROM seat").fetchall()
        if "--control" in sys.argv:
            writer.execute("BEGIN EXCLUSIVE")
        else:
            cluster.disk.kill()
            time.sleep(1)
        codes, start_time = [], time.monotonic()
        start_thread(
            lambda: codes.append(get_result_code(reader.execute, "SELECT * FROM seat"))).join(40)
        duration_s = time.monotonic() - start_time
        return duration_s > MAX_DURATION_S, (
            f"SELECT with a busy_timeout of {BUSY_TIMEOUT_S} s: expected at most"
            f" {MAX_DURATION_S} s, actual {duration_s:.1f} s, with {codes or 'no result'}")


run_reproduction(reproduce_fault)
