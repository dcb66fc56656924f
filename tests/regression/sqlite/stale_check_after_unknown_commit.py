# case: SQL-15 @race
"""After SQLITE_IOERR from a commit, the connection reports a stored row as absent.

The connection iterates over `orders`, and inserts a sale. Its node is killed just before that
commit returns. As the manual says, the connection then checks whether the commit took effect. That
query may fail, but must not contradict the database. With --control, the cursor on `orders` is
closed before the INSERT.
"""

import contextlib
import sqlite3
import sys
import threading
import time

from harness import Cluster, run_reproduction
from sqlite_fixture import Backend, load_extension, query_value

SELLER_NODE_ID = 1
DISK_ROUND_TRIP_S = 0.08
ATTEMPT_COUNT = 12


def count_sales(connection, seat):
    """Returns the row count, or the name of the result code."""
    try:
        return query_value(connection, "SELECT count(*) FROM sales WHERE seat = ?", (seat,))
    except sqlite3.Error as error:
        return error.sqlite_errorname


def measure_commit_duration(connection):
    start_time = time.monotonic()
    connection.execute("INSERT INTO sales VALUES (NULL)")
    return time.monotonic() - start_time


def kill_node_in_commit(cluster, seller, seat):
    """Returns whether the INSERT has failed. Restarts the node."""
    cluster.disk_proxy.round_trip_s = DISK_ROUND_TRIP_S
    duration_s = min(measure_commit_duration(seller) for _ in range(3))
    timer = threading.Timer(
        duration_s - DISK_ROUND_TRIP_S / 4, cluster.stop_node, (SELLER_NODE_ID,)
    )
    timer.start()
    try:
        seller.execute("INSERT INTO sales VALUES (?)", (seat,))
        return False
    except sqlite3.OperationalError as error:
        return error.sqlite_errorname.startswith("SQLITE_IOERR")
    finally:
        timer.join()
        cluster.disk_proxy.round_trip_s = 0
        cluster.start_node(SELLER_NODE_ID)
        cluster.wait_until_healthy(60)


def reproduce_fault():
    load_extension()
    with Cluster(node_count=2, proxied_ids=(SELLER_NODE_ID,)) as cluster:
        backend = Backend(cluster, "interlock")
        auditor = backend.open_connection(0)
        auditor.executescript(
            "CREATE TABLE sales(seat); CREATE TABLE orders(seat); INSERT INTO orders VALUES"
            " (1), (2)"
        )
        for seat in range(ATTEMPT_COUNT):
            with contextlib.closing(backend.open_connection(SELLER_NODE_ID)) as seller:
                orders = seller.execute("SELECT seat FROM orders")
                if "--control" in sys.argv:
                    orders.close()
                if kill_node_in_commit(cluster, seller, seat) and count_sales(auditor, seat) == 1:
                    sale_count = count_sales(seller, seat)
                    return (
                        sale_count == 0,
                        f"check for the stored sale: expected 1 or an error, actual {sale_count}",
                    )
    raise RuntimeError(f"none of {ATTEMPT_COUNT} kills came between a commit's write and its reply")


run_reproduction(reproduce_fault)
