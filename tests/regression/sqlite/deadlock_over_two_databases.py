# case: SQL-106
"""A deadlock of two SQLite connections over two shared databases is never detected.

Each connection reads one database and updates the other, and both commit. One of the two COMMITs
must end within 2 s, for which the script allows 4 s. With --concurrent, the URIs have concurrent=1.
With --control, they have it too, and both tables are in one database.
"""

import queue
import sqlite3
import sys
import time

from harness import run_reproduction, start_thread
from sqlite_fixture import create_cluster, get_result_code, get_uri, load_extension

IS_CONTROL = "--control" in sys.argv
URI_SUFFIX = "&concurrent=1" if IS_CONTROL or "--concurrent" in sys.argv else ""
BUSY_TIMEOUT_S = 10
MAX_DURATION_S = 4


def open_seller(cluster, node_id):
    connection = sqlite3.connect(
        get_uri(cluster, node_id, "web", URI_SUFFIX), uri=True, timeout=BUSY_TIMEOUT_S,
        isolation_level=None, check_same_thread=False)
    connection.execute("ATTACH ? AS station", (get_uri(cluster, node_id, "station", URI_SUFFIX),))
    return connection


def reproduce_fault():
    load_extension()
    with create_cluster(node_count=3) as cluster:
        tables = ("main.web_sale", f"{'main' if IS_CONTROL else 'station'}.station_sale")
        sellers = [open_seller(cluster, node_id) for node_id in (0, 1)]
        for table in tables:
            sellers[0].execute(f"CREATE TABLE {table}(seat)")
        for seller, table in zip(sellers, reversed(tables)):
            seller.execute("BEGIN")
            seller.execute(f"SELECT * FROM {table}").fetchall()
        for seller, table in zip(sellers, tables):
            seller.execute(f"INSERT INTO {table} VALUES (1)")
        codes, start_time = queue.SimpleQueue(), time.monotonic()

        def commit_sale(seller):
            codes.put(get_result_code(seller.execute, "COMMIT"))
            seller.rollback()

        threads = [start_thread(commit_sale, seller) for seller in sellers]
        code = codes.get(timeout=40)
        duration_s = time.monotonic() - start_time
        for thread in threads:
            thread.join(20)
        return duration_s > MAX_DURATION_S, (
            f"end of the first COMMIT: expected within 2 s, actual {code} after {duration_s:.2f} s")


run_reproduction(reproduce_fault)
