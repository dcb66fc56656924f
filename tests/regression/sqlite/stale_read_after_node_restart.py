# case: SQL-101
# case: SQL-101 --exclusive
"""A connection whose node has restarted reads stale rows from SQLite's cache, without an error.

A connection on node 1 has a cursor from which it has fetched one row, so it keeps SHARED. Node 1
restarts, which ends that lock, and node 0 sells seat 1. After that COMMIT has returned, the first
connection runs BEGIN, SELECT and COMMIT. It must see the sale, or get an error.

With --exclusive, it is inside BEGIN EXCLUSIVE instead. After the other's COMMIT it updates the seat
to the owner that it has cached, and commits. That update must be stored, or get an error.
With --concurrent, the URIs have concurrent=1. With --evict, the node is evicted, and rejoins.
With --control, the first connection has no cursor and no transaction during the fault.
"""

import contextlib
import signal
import sqlite3
import sys
import time

from harness import run_reproduction
from sqlite_fixture import create_cluster, get_uri, load_extension, query_value

URI_SUFFIX = "&concurrent=1" if "--concurrent" in sys.argv else ""
IS_EXCLUSIVE = "--exclusive" in sys.argv
IS_CONTROL = "--control" in sys.argv
QUERY = "SELECT owner FROM seat WHERE id = 1"


def reproduce_fault():
    load_extension()
    with create_cluster(node_count=3) as cluster:
        seller, connection = (
            sqlite3.connect(get_uri(cluster, node_id, "tickets", URI_SUFFIX), uri=True,
                            isolation_level=None, timeout=10) for node_id in (0, 1))
        seller.executescript("CREATE TABLE seat(id INTEGER PRIMARY KEY, owner);"
                             "INSERT INTO seat VALUES (1, 'free'), (2, 'free'), (3, 'free')")
        if IS_EXCLUSIVE and not IS_CONTROL:
            connection.execute("BEGIN EXCLUSIVE")
        cursor = connection.execute("SELECT * FROM seat")
        cursor.fetchone()
        if IS_EXCLUSIVE or IS_CONTROL:
            cursor.close()
        if "--evict" in sys.argv:
            assert cluster.run_operator_command("evict", 1).returncode == 0
        else:
            cluster.stop_node(1, signal.SIGTERM)
            cluster.start_node(1)
        cluster.wait_until_healthy()
        seller.execute("UPDATE seat SET owner = 'alice' WHERE id = 1")
        time.sleep(3)

        expected = "free" if IS_EXCLUSIVE else "alice"
        with contextlib.suppress(sqlite3.OperationalError):
            if not connection.in_transaction:
                connection.execute("BEGIN")
            if IS_EXCLUSIVE:
                connection.execute("UPDATE seat SET owner = 'free' WHERE id = 1")
            actual = query_value(connection, QUERY)
            connection.execute("COMMIT")
            if IS_EXCLUSIVE:
                actual = query_value(seller, QUERY)
            return actual != expected, (
                f"owner of seat 1 after a confirmed COMMIT: expected {expected!r} or an error,"
                f" actual {actual!r}")
        return False, "the connection has reported an error"


run_reproduction(reproduce_fault)
