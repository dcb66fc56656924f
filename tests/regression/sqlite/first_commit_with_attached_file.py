# case: SQL-1
"""The first transaction of a new shared database also changes an attached local file.

The transaction moves 100 rows from the local file to the shared database. COMMIT must either fail
and change neither database, or succeed and change both.
With --control, the shared database has one earlier commit.
"""

import sqlite3
import sys

from harness import run_reproduction
from sqlite_fixture import open_backends, query_value

ROW_COUNT = 100


def count_tickets(connection):
    has_table = query_value(connection, "SELECT count(*) FROM sqlite_master WHERE name = 'tickets'")
    return query_value(connection, "SELECT count(*) FROM tickets") if has_table else 0


def reproduce_fault():
    with open_backends(node_count=2) as (stock, interlock):
        local = stock.open_connection()
        local.execute("CREATE TABLE tickets(seat)")
        local.executemany("INSERT INTO tickets VALUES (?)", [(seat,) for seat in range(ROW_COUNT)])
        shared = interlock.open_connection(0)
        if "--control" in sys.argv:
            shared.execute("CREATE TABLE earlier(value)")
        shared.execute("ATTACH ? AS local", (f"{stock.cluster.directory}/test.db",))
        shared.execute("BEGIN")
        shared.execute("CREATE TABLE main.tickets AS SELECT * FROM local.tickets")
        shared.execute("DELETE FROM local.tickets")
        try:
            shared.execute("COMMIT")
            result_code = "SQLITE_OK"
        except sqlite3.Error as error:
            result_code = error.sqlite_errorname
        shared.close()
        row_counts = count_tickets(interlock.open_connection(1)), count_tickets(local)
    expected_counts = (ROW_COUNT, 0) if result_code == "SQLITE_OK" else (0, ROW_COUNT)
    return (
        row_counts != expected_counts,
        (
            f"COMMIT returned {result_code}; (shared, local) row counts: expected"
            f" {expected_counts}, actual {row_counts}"
        ),
    )


run_reproduction(reproduce_fault)
