# case: SQL-102
"""A program's own progress handler makes a disabled connection answer with stale rows.

The program limits each statement's time: it sets a progress handler, and clears it afterwards.
It has an open cursor when its node restarts. Node 0 then sells seat 1, and the program's next write
fails with SQLITE_IOERR, which disables the connection. Its SELECT must then fail, or see the sale.
With --control, the program sets no progress handler.
"""

import signal
import sqlite3
import sys
import time

from harness import run_reproduction
from sqlite_fixture import create_cluster, get_uri, load_extension, query_rows


def run_statement(connection, sql):
    if "--control" in sys.argv:
        return query_rows(connection, sql)
    deadline = time.monotonic() + 30
    connection.set_progress_handler(lambda: time.monotonic() > deadline, 1000)
    try:
        return query_rows(connection, sql)
    finally:
        connection.set_progress_handler(None, 0)


def reproduce_fault():
    load_extension()
    with create_cluster(node_count=3) as cluster:
        seller, connection = (
            sqlite3.connect(get_uri(cluster, node_id, "tickets"), uri=True, isolation_level=None,
                            timeout=10) for node_id in (0, 1))
        seller.executescript("CREATE TABLE seat(id INTEGER PRIMARY KEY, owner);"
                             "INSERT INTO seat VALUES (1, 'free'), (2, 'free'), (3, 'free')")
        cursor = connection.execute("SELECT * FROM seat")
        cursor.fetchone()
        cluster.stop_node(1, signal.SIGTERM)
        cluster.start_node(1)
        cluster.wait_until_healthy()
        seller.execute("UPDATE seat SET owner = 'alice' WHERE id = 1")
        code = run_statement(connection, "UPDATE seat SET owner = 'bob' WHERE id = 2")
        rows = run_statement(connection, "SELECT owner FROM seat WHERE id = 1")
    return rows == [("free",)], (
        f"SELECT after an UPDATE with {code}: expected an error or 'alice', actual {rows}")


run_reproduction(reproduce_fault)
