# case: SQL-6 @race
# case: SQL-6 --concurrent @race
# case: SQL-6 --idle-timeout @race
"""A transaction commits although it has lost the read locks of an attached database.

Two sellers each check that seat 1 is absent from the other's database, and insert it in their own.
The first seller's node restarts between its SELECT and its INSERT. At most one may commit.
With --control, the node does not restart. With --concurrent, the URIs have concurrent=1.
With --idle-timeout, no process stops, and idle_transaction_timeout_ms ends the read locks.
"""

import signal
import sqlite3
import sys
import time

from harness import run_reproduction
from sqlite_fixture import Backend, create_cluster, load_extension, query_value

URI_SUFFIX = "&concurrent=1" if "--concurrent" in sys.argv else ""
USES_IDLE_TIMEOUT = "--idle-timeout" in sys.argv
IS_CONTROL = "--control" in sys.argv


def open_seller(backend, node_id):
    connection = sqlite3.connect(
        backend.get_uri(node_id, "web") + URI_SUFFIX, uri=True, timeout=2, isolation_level=None
    )
    connection.execute("ATTACH ? AS station", (backend.get_uri(node_id, "station") + URI_SUFFIX,))
    return connection


def commit_sale(connection, table):
    """Returns the name of the result code."""
    try:
        connection.execute(f"INSERT INTO {table} VALUES (1)")
        connection.execute("COMMIT")
    except sqlite3.Error as error:
        connection.rollback()
        return error.sqlite_errorname
    return "SQLITE_OK"


def reproduce_fault():
    load_extension()
    cluster = create_cluster(node_count=3)
    if USES_IDLE_TIMEOUT and not IS_CONTROL:
        for path in cluster.directory.glob("config-*.toml"):
            path.write_text(path.read_text() + "[sessions]\nidle_transaction_timeout_ms = 1000\n")
    with cluster:
        backend = Backend(cluster, "interlock")
        first = open_seller(backend, 0)
        first.executescript(
            "CREATE TABLE main.web_sales(seat); CREATE TABLE station.station_sales(seat)"
        )
        second = open_seller(backend, 1)

        first.execute("BEGIN")
        assert query_value(first, "SELECT count(*) FROM station_sales WHERE seat = 1") == 0
        if USES_IDLE_TIMEOUT or IS_CONTROL:
            time.sleep(3)
        else:
            cluster.stop_node(0, signal.SIGTERM)
            cluster.start_node(0)
            cluster.wait_until_healthy()

        second.execute("BEGIN")
        assert query_value(second, "SELECT count(*) FROM web_sales WHERE seat = 1") == 0
        second_code = commit_sale(second, "station_sales")
        first_code = commit_sale(first, "web_sales")
        sale_count = query_value(
            open_seller(backend, 2),
            "SELECT (SELECT count(*) FROM web_sales) + (SELECT count(*) FROM station_sales)",
        )
    return (
        sale_count > 1,
        (
            f"sales of seat 1: expected at most 1, actual {sale_count} (first seller {first_code},"
            f" second seller {second_code})"
        ),
    )


run_reproduction(reproduce_fault)
